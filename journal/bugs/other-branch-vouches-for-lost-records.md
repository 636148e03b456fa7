# One branch's columns vouch for a lost record of another

Status: fixed

**Found by** the independent test of sampling at f41f734.

**How it showed.** A saved record was gone from every hub, and `sample` said `available`.

**Cause.** A target named a position and no branch.

**Fix.** A damaged record's target has its branch, and a stripe counts for it only if the hub's trees put the record
in it (`Target`). That left the other branch uncoded: see [overtaking-branch-never-coded](overtaking-branch-never-coded.md).

**Test.** `SamplingTest.theColumnsOfOneBranchDoNotVouchForALostRecordOfAnother`. The script
`other-branch-vouches-for-lost-records` now exits with 0.
