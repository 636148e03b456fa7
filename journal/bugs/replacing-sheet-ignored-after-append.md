# A new sheet that is given with `--replaces` is skipped, and the road stays open

Status: fixed

Kind: Loss. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Under `set` with no `--time`, a file that was saved later is a new report, so a road can close a second time
(`docs/reference/importing.md`).

**How it showed.** A road closed by a sheet, opened by `append`, and closed again by a new sheet that replaced the first, as
daily sheets do. That import exited with 0 and `"changed":false`, and the road stayed `open` with no doubt. It showed in three
runs of three, and the control passed.

**Cause.** The fix of `new-sheet-ignored-after-append` is in `ImportPlan.repeating`. If `--replaces` names an import of the same
rows, `ImportPlan.of` goes to `again` instead, which looks at neither the file's time nor later reports.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Import `tuesday.csv` (`R1,closed`), saved a day ago. Append a `set` of `R1` to `open`.
2. Write `wednesday.csv` (`R1,closed`), and import it with `--replaces` the first. A fresh query gives `open`.

The control leaves out `--replaces`.

**Fix.** A sheet that was saved later is a new import under `--replaces` too.
`ImportHistoryTest.aNewSheetIsHeardInPlaceOfOneWithTheSameRows` shows it.
