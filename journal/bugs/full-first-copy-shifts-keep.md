# A full first record moves every copy of a carry along by one

Status: fixed

**Found by** the fixing of [carry-record-shifts-keep](carry-record-shifts-keep.md).

**How it shows.** The first record that is carried lies within 41 bytes of 1 MiB for each step, or supersedes 4,096 records. An operator who later revokes the new unit with `--keep N`, for its N copies,
drops the last. `carry` prints the true positions, and `revoke` shows the values that change.

**Cause.** That copy has no room for the marks, so a record of kind `carry` comes before it.

**What was tried.** If one full record is carried, `--keep 1` must keep it whole, and then no byte of the log is left for marks. So they would have to go. With no marks on any carry,
`CarriedStockModelTest` has a wrong sum in no doubt at 2 of its 400 seeds. That is worse than a count that is one short. The other bug's file weighs other places for them.

**Fix.** The marks are gone. A [copy](../copies.md) has its origin in a field that does not count toward the 1 MiB.

**Test.** `CarryTest.aFullRecordHasOneCopyAndNothingComesBeforeIt`.
