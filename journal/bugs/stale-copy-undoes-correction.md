# An edited stale copy undoes a correction that kept its time

Status: fixed

**Found by** a last trial of depot work.

**How it showed.** One clerk changed a road to closed, and left its time. Another imported the old copy, with a remark added or the time in another format. Nothing was listed, and `decide` said go.

**Cause.** With no `--value` the value is the whole row, so it matched no earlier version and passed for a new correction.

**Fix.** At first a row was listed only if another unit had made the correction. [Now](edited-stale-copy-reopens-road.md) it is listed at any unit, if it changes a cell to what an earlier version had.

**Tests.** `ReportsOfOneDayTest.anEditedStaleCopyDoesNotUndoAnotherUnitsCorrection` and `norTheUnitsOwn`.
