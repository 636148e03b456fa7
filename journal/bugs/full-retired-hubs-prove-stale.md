# Forced-out hubs with full disks go on proving a stale copy complete

Status: fixed

Kind: wrong answer. **Found by** an independent test of the operator's tools at bb20bcd4.

**How it showed.** Three full hubs were replaced by force and left running, in reach of the new ones. 75 s after a road's closure
was saved, a fresh read at an old hub was `complete` with the road open, and a full audit passed.

**Cause.** A hub that was full, failing or far behind turned the roster away like any other log, whether a present hub brought it, an operator
submitted it or a peer listed it. And a roster had no effect until it was durable, which on a failing disk is never.

**Fix.**

- The roster is ingested and pulled whatever the state of the disk (`Intake.hasRoomFor`). Only the authority can make it grow. A full disk stores it
  in the room that the hub holds back, so it outlasts a restart, and full hubs pass it on to each other.
- While a change of hubs or a rival branch is written and not yet durable, the hub's standing counts for nothing, so it neither proves, nor witnesses, nor gives
  receipts. It looks twice a second, and its answers name the cause.
- `RosterCalls` hands over all records before it waits for any. Once the disk has stalled for 10 s, whoever waits for the roster is told that it is not stored.

| Option | Why not |
|---|---|
| Stop counting for any roster record that is not durable | An enrolment would take away a failing hub as a witness. Such changes are saved at `W` hubs of the same epoch, so any `R` witnesses show them |
| Act on the new roster before it is durable | The hub would hand over, and count as a copy of the change, on a word that a power cut takes back |
| Stop signing, as after a loss | Proofs would stay `complete` for up to `max_age`, and then fail with no cause given |

**Across a restart with a disk that takes nothing.** The change cannot be kept. But a hub signs nothing until its start is on the disk, so it proves nothing while the fault lasts.
After that it is like [any hub that missed the change](retired-hubs-that-know-no-present-hub.md), and is called again.

**Tests.** `DiskFaultsTest.fullHubsPassOnAForcedChangeAndStillKnowItAfterARestart` and `aHubWhoseDiskCannotStoreAForcedChangeNeitherProvesNorCounts`,
both seen to fail without the fix, and `aHubWhoseDiskCannotStoreAnotherChangeIsStillAWitness`. The script now exits with 0.
With every write of three real hubs made to fail, they were `provisional` and said why. After their disks mended and they were killed and restarted, the one asked knew that it was retired.

**Cost.** In a change of hubs, a hub may stop counting one sync earlier. No format changes.
