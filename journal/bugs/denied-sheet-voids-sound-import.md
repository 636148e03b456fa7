# A sheet with denied rows voided a sound import of it

Status: fixed

**Found by** a tester, with the script `denied-sheet-voids-sound-import`.

**How it showed.** A unit with no limits imported the file that a limited one had. Its row counted for nothing, with no doubt.

**Cause.** Of two sheet records with one version, the lower is current, whether or not its rows stand.

**Fix.** The doubt of [narrowed-grant-counts-half-a-sheet](narrowed-grant-counts-half-a-sheet.md).

**Test.** `grants.txt`.

**Cost.** One more count ends the doubt.

**In the importer.** With a hub, it now writes the version in place of one that has a denied row, so the sum is right. That costs a read of the kind's history when a limited unit's import is repeated. The test is `RepeatedImportsTest.aSheetWithADeniedRowIsWrittenAgainByAUnitThatMay`.
