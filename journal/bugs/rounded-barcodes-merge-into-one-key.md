# Barcodes that a spreadsheet had rounded became one key

**Found by** a tester's script, `rounded-barcodes-merge-into-one-key`. Release 0.4.0 has it.

**How it showed.** Excel saved two item codes as `5.01235E+12`. The next version of the ledger put both items under that key, and their own sums fell to 0.

**Cause.** Only names were tested for what a spreadsheet leaves of a cell.

**Fix.** `SpoiltCells` lists the damage. A rounded number or a failed formula shows in the cell itself, and is refused in any part of a key. Other damage gives a plausible key: lost zeros or a lost plus sign, digits past the fifteenth, a code read as a date, or garbled letters. `SpoiltKeys` refuses a sheet's version that has lost a key and has such a form of it. Refusing every changed key would have stopped ordinary corrections.

**Test.** `ResavedSheetsTest`.

**Cost.** One more pass over the outbox for each new version. Plausible damage is not seen in a first version, in a file with no `--sheet`, or if the outbox lacks the last version.

## Since 0.5

Every file is checked, against each key of its kind that the outbox or `--hub` has. A key that shows its damage, such as `4-Mar` or `cafÃ©`, is listed with no other in sight.
What is left is a plain `7` at a unit that has no hub and never wrote `007`. It has the bytes of a new item 7, and a ledger that only grows must not be refused. A signed rule that makes `7` and `007` look alike was weighed, and would doubt two true items for good.
