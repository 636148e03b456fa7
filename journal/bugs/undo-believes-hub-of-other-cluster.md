# An undo believes another cluster's hub, and a row can then never be taken back

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--undo` takes an import back (`docs/reference/importing.md`).

**How it showed.** With the `--hub` of another cluster that also has a `u0`, as an exercise's might, the undo exited with 0 and
took nothing back. A second undo, at the right hub, exited with 0 too and left the first row counting. It showed in three runs
of three, and the control passed.

**Cause.** `OwnHistory.visitAt` asks by the unit's name, and checks neither the cluster, nor the unit's id, nor that the answer
reaches the saved size. `Withdrawal` finds no rows, and writes an empty notice under `import:ID:undo:0`. That is the id of row
0's opposite, so the row passes for undone.

**Steps.** Start two clusters of one hub, the second with `--base-port 7500`. Import at the first one's `u0` with `--kind supply
--op add --key key --value value`.

1. Import `stock.csv` (`water,100` and `rice,5`).
2. Give `--undo --hub` with the second cluster's hub. Both sums stand.
3. Give `--undo --hub` with the right hub. A fresh query gives 0 for rice and 100 for water.

The control names the right hub both times.

**Fix.** The hub must be of the unit's cluster, and the unit is asked for by its ordinal.
`ImportHistoryTest.theHubOfAnotherClusterIsRefused` shows it.
