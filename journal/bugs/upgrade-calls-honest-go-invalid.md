# An upgrade called an honest go invalid

Status: fixed

**Found by** a tester, with the script `upgrade-calls-honest-go-invalid`.

**How it showed.** A decision of 0.4.0 failed a full audit, and hubs of the two builds accused each other of lying.

**Cause.** Five signed rules had changed with no new version.

**Fix.** They are behind [version 2](../query-version-2.md).

**Test.** `FrozenAnswersTest`.

**Cost.** Checkers must be upgraded first, then hubs, then dispatchers.
