# Tests that the index of record version 2 changed

| Old | New | Why |
|---|---|---|
| `IndexTest`, `AlikeSheetsTest` and `CarriedSumsTest` compared 0.3's doubts with the merge's | The same logs, with the new doubts | Hubs no longer run the old rules. `SecondVersionTwinTest` checks what a reader of 0.3 is told |
| `CarriedSumsTest`: 20 to 90% of reads are in doubt | 20 to 95% | It only shows that the seeds have both outcomes. Every old correction is now a doubt, which made it 92% |
| `IndexTest.theDoubtsOfAPageDoNotVisitEachKeyOfAnImportThatWasUndone`: under 200 cursor moves at 2,000 keys | Under 300 at 500 and at 4,000 keys, and under twice as many at the second | The page's own ten keys must now be read, to see that each undo cancels its import, which took 206 moves |
| `DashboardTest.kindsAndContestedKeys…`: two of three reports are listed | All three | The one left out could be the only "closed" |
