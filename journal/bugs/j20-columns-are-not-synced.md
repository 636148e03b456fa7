# Columns are not synced, and coding lags at peak

Status: not a bug

**Found by** the independent check, which saw 554 checksum warnings after power cuts.

No promise rests on a column. A record is saved by `W` full copies, which are synced. A column that a power cut has torn fails its checksum, is
deleted, and is made again from the hub's replica (`SamplingTest.lostColumnsAreMadeAgain`). Until then that hub does not pass the roll call, so it cannot
make a verdict too good. A stripe that the background has not reached is coded when it is sampled
(`hubsWithNoTimeToSpareKeepWhatSamplesMakeThemCodeAndSamplingMovesOn`). Syncing columns would hold up the syncs of records.
