# A sheet with denied rows voided a sound import of it

Status: fixed

**Found by** a tester, with the script `denied-sheet-voids-sound-import`.

**How it showed.** A unit with no limits imported the file that a limited one had. Its row counted for nothing, with no doubt.

**Cause.** Of two sheet records with one version, the lower is current, whether or not its rows stand.

**Fix.** The doubt of [narrowed-grant-counts-half-a-sheet](narrowed-grant-counts-half-a-sheet.md).

**Test.** `grants.txt`.

**Cost.** One more count ends the doubt.
