# A killed unit deleted the photo of an accepted report

**Found by** a tester, with the script of that name.

**How it showed.** A hub that was cut off accepted a report with a photo. The unit was killed, heard from another hub that the kind was protected, and replaced the report with an encrypted copy.
When the first hub came back, the original counted. Its plain photo had been deleted, so `fetch` gave 404 and `export` exited with 3.

**Cause.** A unit noted what hubs had accepted only when it closed, on the belief that a fork loses nothing.

**Fix.** It notes that before anybody is told, whenever those records have unsaved files. That costs one small synced write.

That is not enough, since the unit may never hear of the acceptance, have no room to note it, or have been closed by 0.4.0. So a plain hash now leads to the copy's file.
The copy is at the same position on another branch, so `EncryptedCopies` needs no index. A hub that finds no share of the plain file looks there, and whoever decrypts checks the plain hash.
An export asks for stored bytes only, so that it never turns an erasable file into a plain one. `verify` excuses the plain file only by the signed copy.

| Option | Why not |
|---|---|
| Replace nothing that was ever put on a link | A photo whose report went into a dead link would reach every hub in the clear, with no fault but being cut off |
| Keep the plain file until no hub can have the original | A unit can never know that |
| Have the copy count in place of its original | It would work for new queries, but needs a new merge rule, and old queries would still list the plain hash |

**Tests.** `AwayUnitTest.aKilledUnitKeepsThePhotoOfAnAcceptedReport` and `soDoesOneThatNeverHeardOfTheAcceptance`. While the second was expected to fail, it never brought the first hub back,
and fetched a sealed photo with no reader's key. It now does the first, and wants that fetch refused.

**Cost.** A search for a file that no hub has reads the copies at each fork. If the copy is in an earlier export than its original, `verify` needs both files to excuse the plain one.
A reader of 0.4.0 cannot fetch such a file if it is sealed.
