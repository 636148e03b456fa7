# A copied workbook made old reports fresh

Status: fixed

**Found by** the script `copied-workbook-makes-old-reports-fresh`, in the review of 0.5.0.

**How it showed.** A workbook of four days ago was copied, and passed `@age<=6h`.

**Cause.** Rows with no time took that of the file system.

**Fix.** Under `set`, a row is no later than the time at which the workbook says that it was saved. Amounts keep the file's time, since an older one would pass for counted. See [the one comparison](../one-comparison.md).

**What it cost.** A program that writes a fixed date into its workbooks makes their rows look old.

**Test.** `WorkbooksTest.aCopyIsAsOldAsItsWorkbookSaysThatItIs`.
