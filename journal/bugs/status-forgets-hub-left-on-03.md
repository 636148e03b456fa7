# `status` forgets a hub that was left on 0.3

**Found by** the script `service/status-forgets-hub-left-on-03`, on release 0.4.0.

**How it shows.** A hub that is out of reach throughout an upgrade is not named as still on 0.3, so the operator may turn on release 0.4 too early.

**Cause.** `StatusReport.onPreviousRelease` skips a peer that has not been heard since the start.

**Fix.** Until release 0.4 is on, `on_previous_release` also has the peers that have not been heard, and `status` says "perhaps still on 0.3" of them.

**Test.** `OldHubFenceTest.statusNamesAHubWhoseReleaseIsUnknownUntilItIsHeard`.

**Cost.** An upgraded hub that is down is named too.
