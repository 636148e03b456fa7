# An override passed a known shortage

Status: open for an encrypted `set` amount, and otherwise fixed

**Found by** a tester's script, `override-passes-shortage-in-other-spelling`.

**How it showed.** `d1/water` was 10, and an override took 500 from `D1/water` with no `--despite`. So it did from a key whose stock was `set` to 10.

**Cause.** A take was held only against the sum of its very key. Reports under other spellings were heeded for requirements, and sums for nothing.

**Fix.** A take or a requirement is also held against the sum of all the key's spellings, and a take against each number that is `set` on any. That holds with a hub and with none. The auditor demands it from decision version 7, so older overrides stay valid.

**What it cost.** With no complete read, the unit merges its own records once more for each other spelling.

**What is left.** An encrypted `set` amount does not stop a take. To open it would put the value into a decision that only its requirements protect. `OverrideModelTest.soDoesAnEncryptedSetValue` is expected to fail.

**Test.** `OverrideModelTest.stockUnderAnySpellingOrAsASetValueStopsALargerTake`, which failed on its first seed.
