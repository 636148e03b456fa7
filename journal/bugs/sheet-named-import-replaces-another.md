# A sheet named `import-...` passed for unnamed

**Found by** the script `sheet-named-import-replaces-another`.

**How it showed.** The next day's equal load took it back.

**Cause.** Made names were known by their prefix alone.

**Fix.** They are known by their whole form, which a user cannot give to a new sheet.

**Test.** `RepeatedImportsTest.aNameThatStartsLikeAMadeOneIsStillTheUsers`.

**Cost.** Nothing.
