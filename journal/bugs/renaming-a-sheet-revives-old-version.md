# Renaming a sheet revived an old version

**Found by** the script `renaming-a-sheet-revives-old-version`.

**How it showed.** Another unit's copy of a replaced version counted again under the old name.

**Cause.** The renaming superseded the only record that followed it.

**Fix.** A renaming also writes an undo under the old name. It comes last, so that no frontier lacks the rows.

**Test.** `RepeatedImportsTest.aRenamingRevivesNoVersionOfAnotherUnit`.

**Cost.** One record. A frontier that ends between the two records still has the old version.
