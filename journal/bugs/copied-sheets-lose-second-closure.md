# Of sheets with one file time, a second closure is skipped

Status: fixed

Kind: Loss. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Under `set` with no `--time`, a new file can close a road a second time (`docs/reference/importing.md`). The manual now asks that it
was saved later, which a copy does not keep.

**How it showed.** Three daily sheets said closed, open and closed, and had one file time. All three imports exited with 0, and the road
was `open` with no doubt. It showed in both runs, the control passed, and 0.2 closes the road. One `cp` of three small files gave all
of them the same millisecond.

**Cause.** `LaterReports` lets a sheet of equal time win, but `ImportPlan.repeating` wants a strictly later one, even at another path.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Write `monday.csv` (`R1,closed`), `tuesday.csv` (`R1,open`) and `wednesday.csv` (`R1,closed`), and give them one file time.
2. Import them in that order. A fresh query gives `open`.

In the control, their times are a second apart.

**Fix.** A sheet of equal time and another name is a new report if the unit has said something else since.
`ImportHistoryTest.sheetsThatWereCopiedTogetherCountInTheOrderOfTheirImports` shows it.
