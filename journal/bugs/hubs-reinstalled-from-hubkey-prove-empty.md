# Hubs that were set up again from their key files proved an empty copy

Status: fixed for a file that was used before. Proved impossible for a copy from before its use, if no other hub is in reach

**Found by** an independent test of the operator's tools, with a script of this name.

**How it showed.** The budget had grown since the files were made. Two hubs were set up again from them, reached only each other, and called an empty copy complete.

**Cause.** Each use of the file made a new hub, which waits for `W - 1` others of the roster in that file.

**Fix.** `join` marks the file as used, by one byte, before it lets the hub pass for new. A hub from a marked file starts as lost. `join` also asks the public hubs of the roster whether the key has run, which catches a copy.

The mark had first been rejected, because a trial run would leave every hub lost. But a trial may have saved records, so "lost" is the right answer there too, and a new cluster is one command. Running `join` again on the same folder changes nothing, and a `join` that fails leaves the file as it was.

**What is left, and why.** Take a copy that was made before the first use, or a file on a stick that cannot be written, of which `join` warns. `W` hubs of the file's roster are set up from such files, and reach no other hub. In a second history this is the cluster's first day, and the others are not installed yet. The machines hold the same bytes and hear the same messages in both. In the second they must prove, since no more than `f` hubs are down. So they prove in the first. Only the clock differs, and a file that expires would stop a late first day, and still pass within its term. This is [the limit of retired images](j39-retired-keys.md). While the budget is the file's own, it takes more than `f` lost hubs.

**Cost.** `join` waits for hubs that do not answer. 0.5.0 refuses a marked file.

**Test.** `ChangesBehindNatTest.theFileItselfDoesSoIfNoOtherHubIsInReachAndTheBudgetHasGrown`, and `aCopyOfAKeysFileThatIsUsedAgainMakesALostHub`. `soDoesACopyFromBeforeItsUse` is expected to fail.
