# A second flush was done though no hub had judged its records

Status: fixed

**Found by** a tester's script, `flush-calls-unjudged-records-done`.

**How it showed.** A limited unit's home still ran 0.4.0, which cannot say what a grant denies. The first `flush` exited with 3 and said to run it again. The second exited with 0, and the denied closure was never reported.

**Cause.** `flush` judged only the records that it had sent itself.

**Fix.** It waits for a ruling on all saved records, and exits with 3 if there is none.
Having the unit leave such a hub was considered. Among hubs that all run 0.4.0 it would then drop its link after every append.

**Test.** The last case of `launch/upgrade/protected.test.mjs`. **Cost.** At a hub of 0.4.0, a limited unit's `flush` uses up its `--wait`.
