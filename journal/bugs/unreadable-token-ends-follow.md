# A token's file that cannot be read for a moment ends `--follow`

Status: fixed

**Found by** a review of the readers, as a lead.

**How it showed.** The hub's file of a token could not be read for a second. The hub answered 401, and `query --follow` exited with 1, calling the token revoked.

**Cause.** The hub took any failure to read for a token that does not exist. The command also opens its own `api.json` at each new try, and took a failure
there for bad input, which ends it.

**Fix.** Only a file that is absent or not a token gives 401. Any other failure gives 503, on which followers and the console try again. Nobody is let in meanwhile.
Once it is following, the command also tries again if its own file cannot be read.

**Test.** `ApiServerTest.aTokenWhoseFileCannotBeReadIsNeitherLetInNorCalledWrong` and `DashboardTest.followGoesOnWhileEitherFileOfItsTokenCannotBeRead`.
Both were seen to fail without the fix, the second at the hub's half of it.
