# The change after a forced one freed a hub whose share was needed

Status: fixed, before any release

**Found by** a tester's script, `change-after-forced-one-frees-needed-share`.

**How it showed.** After a forced change a photo had only two shares, one at a hub that was down. The next, ordinary change called the other hub safe to stop, and stopping it lost the photo.

**Cause.** A fix for [a hand-over that does not end](hand-over-of-shares-never-ends.md) let the forced change finish without that file. Every later hand-over assumes that a finished one left each saved file with `k + f` shares, so it took the lone share for a leftover.

**Fix.** That fix is undone. Judging all shares from before a forced change with no allowance for `f` was considered. Any leftover of a broken upload would then hold up each later change while one hub is down.

**Test.** `ShareHandOverTest.theNextChangeFreesNoHubWithAShareOfThatFile`.

**Cost.** The wait was back, until [each hub came to remember such files](hand-over-of-shares-never-ends.md).
