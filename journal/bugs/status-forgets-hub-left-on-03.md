# `status` forgets a hub that was left on 0.3

Status: open

**Found by** the script `service/status-forgets-hub-left-on-03`, on release 0.4.0.

**How it shows.** A hub that is out of reach throughout an upgrade is not named as still on 0.3, so the operator may turn on release 0.4 too early.

**Cause.** `StatusReport.onPreviousRelease` skips a peer that has not been heard since the start.

**Test.** None in the repository.
