# A hub that is behind the cursor lists a superseded log record as standing

Status: fixed

Found by `FollowerModelTest` at seed 498, once followers were told less often to read again
(restored-unit-makes-followers-read-again). The needless new answers had hidden it for 1,500 seeds.

**How it showed.** Hub A has a record of unit 3 that supersedes a `log` record of unit 2, which A lacks. A
follower passes it there. It then asks hub B, which has unit 2's record and lacks unit 3's. B lists the record
as not superseded, and no later page says otherwise.

**Cause.** A record is marked by the hub's frontier, which need not include the cursor. Only `superseded` depends
on other logs, and only for a `log` record does a follower keep it without a query.

**Options.** Listing nothing while any log is held back would stop a dashboard at a cut-off hub. A new rule in
the manual would leave followers that were written for 0.2 wrong.

**Fix.** A page that lists a `log` record, at a frontier that lacks part of the cursor, sets `roster_changed`.
It looks at every log, since a full page ends before it has met them all.

**Cost.** One new answer after a move to a hub that is behind.

**Test.** `ChangeScanTest.aLogRecordFromAHubThatLacksPartOfTheCursorMayBeMarkedWrongly`. The model then passed
3,000 seeds.
