# A well-formed cell of two lines is refused as a stray quote

Status: fixed

Kind: Promise. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `import` appends a record for each row of a CSV file (`docs/reference/importing.md`).

**How it showed.** A note of two lines with a comma in the second, quoted as a spreadsheet quotes it, was refused with exit code 2.
No option takes it, so the text must be changed. 0.2 imports the file. It showed in three runs of three, and the control passed.
An address of two lines in the first or last of three columns was refused too.

**Cause.** `CsvLines.requireNoRowsIn` refuses a cell if each of its lines would have a row's number of delimiters. In a narrow file,
one or two commas are enough.

**Steps.** Import this with `--kind road --op set --key key --value value`.

```csv
key,value
R1,"closed
landslide, km 4"
R2,open
```

The control has `landslide at km 4`.

**Fix.** A cell is refused only if it starts as a ditto mark would, or in a file of three columns or more lies between
others or has three lines. `CheckedRowsTest.anOrdinaryFileGivesItsRows` shows it.
