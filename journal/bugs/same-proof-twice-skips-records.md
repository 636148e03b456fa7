# A follower that reads again at a cut-off hub misses records

Status: fixed

**Found by** an independent test of [the fix before](since-ignored-beside-cursor.md), at 4975f2df.

**How it showed.** A dashboard read its answer at a cut-off hub, and went on at another with `--since PROOF --cursor FILE`. It restarted and ran the same two commands. It then held
100 where the truth was 30, after a `complete` page.

**Cause.** An equal proof was taken to mean the same command again. A hub that hears nothing makes the very same proof for each new read.

**Fix.** The cursor file also notes when the proof's file was written. Nothing in the bytes can tell the two cases apart, and to refuse would stop a dashboard just when its hub is cut off.

**Cost.** A proof file that is copied without its time starts the cursor again, like a new read.

**Test.** `DashboardTest.aNewReadThatGaveTheSameProofMovesACursorFileToo`, seen to fail without the fix. The script exits with 0.
