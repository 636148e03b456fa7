# Another unit's unsaved import was called saved

**Found by** a tester's script, `import-calls-others-unsaved-sheet-saved`.

**How it showed.** `import --hub` said "Already imported" and succeeded. The first unit and its hubs were then lost, with the rows.

**Cause.** A complete read also shows records that are only accepted, and the second unit had nothing to wait for.

**Fix.** A unit that has no import of the version writes its own copy, as it would with no hub. The copy supersedes nothing, so no answer changes.

**Test.** `RepeatedImportsTest.aUnitDoesNotRelyOnAnothersImportThatMayNeverBeSaved`.

**Cost.** The rows are written once for each unit.
