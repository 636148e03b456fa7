# Importing again hid denied rows

**Found by** a tester's script, `import-again-hides-denied-rows`.

**How it showed.** A second run, and each later version, said "saved" although a row was denied.

**Cause.** Both listed the denied row again, outside the records that they waited for.

**Fix.** A row that no grant allows is never listed again, so the unit refuses the file.

**Test.** `RepeatedImportsTest.andItsOwnUnitIsRefused`.

**Cost.** Nothing.
