# A row put into a numbered list made those below it fresh

Status: fixed

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** A list had the columns `S.N.,road,state`, and was imported whole with no `--time`. A row was put in the middle. The roads below it got new numbers, and so passed `@age<=6h` after three days.

**Cause.** A change in any cell was taken for a new report.

**Fix.** A row is fresh only if it has changed outside the columns that change by themselves: those that count the lines, and those that [come from the clock](now-formula-makes-stale-row-reopen-road.md). The new value is written either way, with the row's old time.

**Cost.** A real figure that happens to rise down the whole list, mostly by one, is taken for a line number, so its change leaves the row as old as it was. That can give a no-go, and never a go.

**Test.** The habit `NUMBERED` of `RoadsModelTest`. Before, 5 of its 60 stories were wrong in silence. `VersionCheckTest.newLineNumbersMakeNothingFresh` has other ways to number lines.
