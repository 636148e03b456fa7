# An edited stale copy undoes a correction that kept its time

Status: open

**Found by** a last trial of depot work.

**How it showed.** One clerk changed a road to closed, and left its time. Another imported the old copy, with a remark added or the time in another format. Nothing was listed, and `decide` said go.

**Cause.** With no `--value` the value is the whole row, so it matched no earlier version and passed for a new correction.

**Fix so far.** A row is listed if it gives another value for a time that versions have given two for, and the last is another unit's.

**Still open.** At the unit that made the correction, such a row looks the same as a further correction, which is clean work. So does another unit's first change of a row that keeps its time. Change a row's time with its state.

**Tests.** `ReportsOfOneDayTest.anEditedStaleCopyDoesNotUndoAnotherUnitsCorrection`, and `norTheUnitsOwn`, which is expected to fail.
