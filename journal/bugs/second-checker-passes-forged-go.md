# The JavaScript checker passed a forged go

Status: fixed

**Found by** a tester's script, `second-checker-passes-forged-go`.

**How it showed.** An app wrote a `set` record of the kind `decision` that said "go". `muster verify` called the file invalid, and the second checker exited with 0 and listed no decision. It also exited with 0 on any file of decisions that came without blobs, none of which it had checked.

**Cause.** `judgeDecisions` kept only the records that had a blob, and an empty list passed for valid. It never saw `set` values or sums.

**The same mistake elsewhere.** Asking every question in every format showed three more, which `muster verify` had too. Both exited with 0 on a unit's listing or a filtered list whose decisions had no proofs, on a short proof of either, and on a record that looks like a part of a proof and has no decision.

**Fix.** In both checkers, each row of that kind ends as valid, invalid or not checked. A part counts as judged only beside a decision of its unit and ref.

**What it cost.** `verify` now exits with 3, and not 0, on a `query --unit` file that lists a decision without its proof.

**What stays apart.** Only `muster verify` judges whether a signed decision's values meet its terms. The second checker says so in each verdict.

**Test.** "exit code 0 needs every decision to be valid, in every sort of file", in `checker/test/agreement.test.mjs`: six forgeries and a true decision, in 69 files.
