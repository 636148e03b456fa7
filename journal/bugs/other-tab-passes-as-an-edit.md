# Another tab passed as an edit of a sheet

Status: fixed

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs, with workbooks that LibreOffice saved.

**How it showed.** A workbook had a tab for Saturday, with R1 open, and one for Sunday, with R1 closed. A clerk imported Sunday's under `--op set --sheet s`, and then Saturday's with the same command and the other `--tab`. Nothing was listed, and `road:R1:=open` was a go. A ledger with `--name-by` did the same: its tab Draft replaced its tab Final, and water was 1,000 for 100, with no doubt.

**Cause.** `VersionCheck` took any value that no version had had for an edit. The tab was only part of the digest of the path, which a named sheet does not compare.

**Fix.** The sheet record has a digest of the tab. A changed row of another tab is listed, unless its time proves that it is the later.

**What it cost.** A list with a new tab each day and no `--time` is asked about for each row that changes. So is a correction that comes with the first use of `--tab`.

**Test.** `WorkbooksTest.anotherTabIsNoEditOfASheet`.
