# A killed unit deleted the photo of an accepted report

Status: open

**Found by** a tester, with the script of that name.

**How it showed.** A hub that was cut off accepted a report with a photo. The unit was killed, heard from another hub that the kind was protected, and replaced the report with an encrypted copy.
When the first hub came back, the original counted. Its plain photo had been deleted, so `fetch` gave 404 and `export` exited with 3.

**Cause.** A unit noted what hubs had accepted only when it closed, on the belief that a fork loses nothing.

**Fix.** It notes that before anybody is told, whenever those records have unsaved files. That costs one small synced write.

**What is open.** The unit may never hear of the acceptance, have no room to note it, or have been closed by 0.4.0. The photo is then safe, but only on the copy that `query --history` shows.

| Option | Why not |
|---|---|
| Replace nothing that was ever put on a link | A photo whose report went into a dead link would reach every hub in the clear, with no fault but being cut off |
| Keep the plain file until no hub can have the original | A unit can never know that |
| Have the copy count in place of its original | It would work for new queries, and needs a new merge rule and a like one for exports. Not built |

**Tests.** `AwayUnitTest.aKilledUnitKeepsThePhotoOfAnAcceptedReport`. `soDoesOneThatNeverHeardOfTheAcceptance` is expected to fail.
