# A cancellation called an honest hub false

Status: fixed

**Found by** a tester's script, `cancel-calls-honest-hub-false-beside-alike-ref`.

**How it showed.** Two depots sent `T-1` and `T-01`. At a third unit, `--cancel T-1` said that the hub's answer was FALSE. 0.5.0 cancelled it.

**Cause.** It took the ref's spellings from the `look_alike` doubts, which go by stems in query version 4, and then demanded one fold of all that it had asked for.

**Fix.** It asks only for the spellings that are [the same ref](../refs-and-their-spellings.md).

**What it cost.** Nothing.

**Test.** `RefsModelTest`.
