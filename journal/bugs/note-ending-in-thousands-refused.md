# A well-formed note is refused as a stray quote if its lines end in a number such as `1,200`

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: promise. 0.2 takes the file. also before 884b79d9.

**Promise.** `import` takes a CSV file; stray-quote-in-uneven-rows says that a mark between thousands does not count.

**How it shows.** `A,"Dead: 1,200⏎Injured: 3,400",5` under `key,note,value`: exit 2, and no option takes it.
Dry runs also refuse `"Rice⏎wards 1,2,3"`, two lines of coordinates, and a wrapped WKT line, which are nearer to the recorded limit.

**Cause.** `CsvLines.PROSE` wants a space, `)` or `.` after the number, so not the end of a line or of the cell.

**Control.** ` people` after each number: imported.

**Fix.** A comma between digits is no longer a sign of a row, whatever follows the number. `--multiline` takes the cells that are still
unclear. See [the design](../quotes-and-totals.md).

**Test.** `CheckedRowsTest.aNoteWhoseLinesEndInThousandsIsRead`, which failed before, and `RandomSheetsTest.notesOfSeveralLinesAreRead`.
The script exits with 0.
