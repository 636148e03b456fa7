# `carry` counts an import twice, if it was run again after it had left the outbox

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `carry` leaves out retries (`docs/reference/cluster.md`), and importing the same rows again changes nothing.

**How it showed.** A sum of 100 became 200. `carry` exited with 0 and gave no warning. The key is in doubt. It showed in three
runs of three, and the control passed.

**Cause.** An import that the outbox no longer keeps is now appended again when it is run again. `IdCheck` keeps no ids of
imported rows, so `CarriedLog` finds no first use and copies the repeats. Unlike in `carry-doubles-retry-of-skipped-record`,
there is no restore, and a trimmed gap brings no warning.

**Steps.** Use one hub, and put `u0`'s folder on a tmpfs of 40 MiB, so that it keeps few saved records.

1. Import `stock.csv` (`water,100`) with `--kind supply --op add --key key --value value`.
2. Append 12 records with blobs of 500,000 bytes, and run `muster flush`.
3. Import `stock.csv` again, and append one more record. The sum is still 100.
4. Revoke `u0` with `--keep 13`, enrol a new `u0`, and `carry` to it. A fresh query gives 200.

The control's tmpfs has 400 MiB.

**Fix.** An import that has only been trimmed is not appended again.
`ImportHistoryTest.anImportThatWasTrimmedIsNotSentAgainAndIsUndoneOnlyWithAHub` shows it.
