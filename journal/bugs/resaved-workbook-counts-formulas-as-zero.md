# A refusal's advice made every formula count as zero

Status: fixed

**Found by** the script `resaved-workbook-counts-formulas-as-zero`.

**How it showed.** A program's workbook had no results, and was refused with "open the file in a spreadsheet, and save it". LibreOffice then kept the zeros and dropped the mark that we look for.

**Cause.** The advice assumed that opening a file recalculates it.

**Fix.** It now says to recalculate the whole file, and names the keys. A formula with no result matters only in a used column. A file that is saved again without that still has zeros, which the spreadsheet shows, and nothing in it tells them from true ones.

**Test.** `WorkbooksTest.aFormulaThatAProgramWroteIsNeitherBlankNorZero`.
