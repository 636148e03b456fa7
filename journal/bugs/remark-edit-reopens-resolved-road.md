# An edited remark reopened a resolved road

**Found by** a tester's script, `remark-edit-reopens-resolved-road`.

**How it showed.** As in [the bug before it](unchanged-undated-row-reopens-resolved-road.md), but the edit was in a column that is not imported.

**Cause.** A file that gave the same records passed for a fresh report of them all. **Fix.** It must have the same cells.

**Test.** `ImportedReportsTest.norDoesAnEditOfAColumnThatIsNotImported`. **Cost.** None.
