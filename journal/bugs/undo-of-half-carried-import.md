# An undo or correction of a half-carried import takes back half, and says that it took all

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong.

**Promise.** importing.md: `--undo` takes an import back; under `--replaces` a sum "never has both" versions.

**How it shows.** u0 imports 6 rows of 10. The cut-off falls inside them (`--keep 3`, as when hubs hold part of a long append), and `carry`
brings the other 3. At the successor, `--undo` asks for `--hub`. With it, it exits with 0 and says `"rows":6`, and three rows stand, `complete`, no doubt.
With argument `replaces`, a corrected sheet of 6 x 11 gives 21, 21, 21, 11, 11, 11. The manual says that the new unit "knows nothing of the old one's imports",
but it does list this one, says "already imported", and accepts its id.

**Cause.** `ImportTrace.entry` makes an entry of `rows.length()` from rows 3 to 5. `Withdrawal` checks `hasFirstRow` only without a hub, and
`LogAtHub` reads only the successor's log, so rows 0 to 2 are never seen.

**Control.** `--keep 0`: all rows are carried, and both commands are right.

**Fix.** With `--hub`, the first rows are read in the logs of the earlier holders of the name, and taken back with the rest. Under
`set`, the new unit says again what they had hidden. Rows there count as the same import only if they all come before the carried ones,
so a second import of the whole file is left alone.

**Other ways.** `carry` could copy the whole import and take back the standing part, but the outbox may lack that part. Refusing the
undo would leave no way to take back thousands of rows.

**Test.** `CarriedImportsTest.aCorrectionTakesBackTheRowsInBothLogs` and `anUndoBringsBackWhatTheRowsInTheOldLogHid`. Both fail without the
fix. The script exits with 0 for `--undo` and for `--replaces`.
