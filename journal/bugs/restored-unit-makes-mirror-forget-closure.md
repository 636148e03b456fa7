# A restored unit's next record made a mirror forget an unsaved closure

Status: open in part

**Found by** the script `restored-unit-makes-mirror-forget-closure`.

**How it showed.** A mirror showed an unsaved closure, whose hub and device were lost. It [went on with a doubt](lost-unsaved-record-freezes-mirror.md). The device was restored from a backup and wrote one note. The doubt went, and an override passed the road.

**Cause.** The mirror worked out its doubts afresh from the sizes of logs, and the note took the closure's position. An override, too, dropped the old edition for one whose logs were as long.

**Fix.** The file now says which unit's share of which value went missing. A log's size no longer ends that doubt. It ends when an edition shows the same record or part, the same unit's later `set` report on the key, or a longer part of that unit with no greater sum. Revoking the unit or declaring a loss ends it too. An override heeds a kept edition whatever the others' sizes.

**Cost.** The mirror may never see a record that did come back: it may be replaced by another unit's report, withdrawn, or followed by a receipt, all between two renewals. The key then stays in doubt, and overrides go by the old value too, until such evidence comes or the mirror is removed and made anew.

**Open.** If the restored unit's log regains its size before the mirror's first renewal, nothing shows that a record went missing. An edition has no proof that another unit's log goes on from the earlier one, and a sure fix needs one.

**Tests.** `MirrorLossTest.aRestoredUnitsNextRecordDoesNotStandForItsLostClosure`. `norDoesItIfTheMirrorNeverSawTheLogShorter` is expected to fail.
