# Mending one figure of a stocktake puts other keys in doubt

**Found by** a tester's script, `mended-stocktake-redates-every-count`.

**How it showed.** After rice was mended, water had `crossed_count`, since some had left meanwhile. The old count of tents beat a newer one, with `rival_counts`.

**Cause.** Every count was written again, at the time of the new saving.

| Option | Result |
|---|---|
| Write an unchanged count again at its old time | Ended `crossed_count`. The rivalry stayed, since the newer count had not seen the new record |
| Write it as a copy, with an origin | Not tried. The merge would call it a spare copy of a void row |
| Leave out a row that a later count has overtaken | Not tried. The sum would be wrong once that count was taken back |
| Keep the unchanged parts if the proof is the same, and give each count a part of its own | Chosen, with the first for rows that must be written again |

**Left.** A sheet has at most 128 new parts. In a longer one a mended row's neighbours are written again, and so are all rows that are encrypted or gone from the outbox.
Such a key is in doubt only if it was counted again since, with another result.

**Test.** `CountSheetsTest.mendingOneFigureLeavesTheOtherCountsAsOldAsTheyWere`, and the one after it. **Cost.** Up to 4 kB more in the sheet record.
