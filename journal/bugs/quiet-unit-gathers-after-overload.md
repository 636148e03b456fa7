# A quiet unit goes on gathering after an overload

Status: fixed

**Found by** `OverloadTest.unitsAreAskedToGatherUntilTheHubsRecover`, once [backlogs ended sooner](j23-ten-thousand-units.md). The heavy unit's last credit had hidden it.

**How it showed.** Thirty seconds after an overload, a unit that wrote once a second had still not been told to stop gathering.

**Cause.** A hub renewed credit only for units that had something under way at a tick. On a quick network a record is saved between two ticks.

**Fix.** It also reviews the credit of a unit that it has heard from, and had asked to gather for longer than it would now.

**Cost.** None was measured.

**Test.** The same test, unchanged.
