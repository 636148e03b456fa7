# `--since` is ignored beside a cursor file, and a follower counts records twice

Status: fixed

**Found by** an independent test of clients at f6152732.

**How it showed.** A follower was told to read again, did so, and went on with `--since PROOF --cursor FILE`. It was given a record that
the proof's answer already had, and held 1,101 where the query gave 601.

**Cause.** A cursor file that existed always won, so that one command could be repeated.

**Fix.** The file notes the hash of the proof that it went on from. The same proof leaves it alone, and another starts it again.

| Option | Verdict |
|---|---|
| Refuse the two together | Ends both ordinary uses |
| The proof always wins | A repeated command lists everything again |
| The later of the two wins | A follower that reads again at a hub that is behind has an earlier proof, and would skip records |

**Cost.** A file of 0.2 names no proof, so `--since` starts it again once. The changelog says so.

**Test.** `DashboardTest.aNewProofMovesACursorFileAndTheSameOneDoesNot`, which fails without the fix. The script exits with 0.
