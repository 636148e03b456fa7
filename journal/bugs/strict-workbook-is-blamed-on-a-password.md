# A strict workbook was blamed on a password

Status: fixed

**Found by** the script `strict-workbook-is-blamed-on-a-password`.

**How it showed.** Excel's strict format, dates that are stored as ISO text, and a workbook with no styles were all refused with advice about a password.

**Cause.** The library knew one set of namespaces.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). The reader goes by local names and the package's relations, so all three are imported.

**Test.** `WorkbooksTest`, whose files have no namespaces at all, and its `datesAreReadWhateverTheOptionsSayButNotBesideTexts`.
