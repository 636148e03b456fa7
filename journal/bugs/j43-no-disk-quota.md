# A unit had no disk quota at a hub

Status: fixed

**Found by** the project's own journal, and later the script `photos-fill-hubs-and-closure-is-refused`.

**How it showed.** One unit's photos filled every hub. Another unit's closure was then refused, and `decide` said go on that road with no warning.

**Cause.** Nothing limited what an enrolled unit wrote. A first attempt, in which each hub judged by its own disk, failed as soon as one hub had more room: the unit found that hub, whose pushes filled the rest.

**Fix.** Hubs tell each other their room, and count each log's bytes. [Sharing the disks](../sharing-the-disks.md) has the rule. Answers and decisions say who is being refused.

**Test.** `OverloadTest.aUnitThatWritesMoreThanTheDisksHoldLeavesRoomForOthers`, `SharedRoomTest`, and `FullDiskTest.anAnswerAndADecisionSayThatHubsAreRefusingReports`.
