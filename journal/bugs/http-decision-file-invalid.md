# `verify` calls an honest decision INVALID when its file has no blobs

Status: fixed

**Found by** an independent test of clients at f6152732.

**How it showed.** A go was fetched with `format=file`, and `verify` exited with 1.

**Cause.** A decision's proof is its blob, which HTTP gives only with `blobs=true`. A blob that nobody had asked for got the verdict
of a forgery, though a missing part of a large proof already counted as "could not check".

**Fix.** Both now exit with 3, and the message and the manual name `blobs=true`. A record that has no blob at all is still invalid.
A unit's listing still exits with 0 and says NOT CHECKED, since it does not ask about decisions.

**Test.** `DecisionAuditTest.aDecisionThatWasFetchedWithoutItsProofCannotBeChecked`, which fails without the fix. The script exits with 0.
