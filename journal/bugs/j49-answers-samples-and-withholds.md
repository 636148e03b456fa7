# A peer that answers samples and withholds the data still gives `available`

Status: not a bug

**Found by** the notes on [the sampling rule](../sampling-rule.md).

The verdict is about what hubs hold, and such a peer does hold it. No test of the present can show what a hub will refuse later, so `spare_hubs`
says how many could. Nor can it keep the data while it goes on answering: a rebuild asks for cells just as a sample does.
`SamplingTest.withholdersAreNamedAndWhatOnlyTheyHoldIsDrainedThroughSamples` gets a log that only a withholder has.

A withholder that stays silent sends what an honest hub behind a bad link sends, so any rule that names one names the other. It is listed as
`unresponsive`, and drained all the same (`aHubThatJustDoesNotAnswerIsRoutedAroundAndNeverAccused`).
