# A hub that is catching up pushes a unit's records only once

Status: fixed

Found by an independent test of the core and links at f6152732.

**How it showed.** A unit's only hub was 40 MB behind in that unit's log, and its peers saved the new records. Its links failed for 10 s. The 11 records of that
time stayed `accepted`, and nothing later could be saved, until the catch-up ended minutes later.

**Cause.** Runs beyond a hub's gap are kept on its disk and pushed once. No inventory lists them, so nobody could pull them. `BacklogPush` reads only held logs, and
the unit does not send again what the hub says that it keeps. The same held for a run that was never pushed, because the unit was over its share.

**Fix.** Each time that a unit's receipts are overdue, its hub pushes the kept runs that follow what its peers list: up to a second of its uplink, and at most 1 MiB.
Peers that have the gap too list less than the first kept run, and so get nothing.

**Other ways, not built.** Asking the unit to fill would spend its link, which is the thinnest, on what the hub has. `BacklogPush` would send a bundle for each
kept run, and these may be single records.

**Test.** `DamagedLinksTest.aHubThatIsCatchingUpPushesAgainWhatItKeepsBeyondItsGap`, seen to fail without the fix. In the script, saving resumes 2.5 s after the cut heals.
