# A forgotten `--name-by` could not be added

**Found by** a tester's script, `name-by-on-second-run-is-ignored`. Release 0.4.0 has it.

**How it showed.** A file that was imported again with `--name-by` was "Already imported". Its rows got no names, so its waybill counted twice once another unit entered it.

**Cause.** A file with no sheet name is known by a hash that leaves out its rows' names.

**Fix.** `RepeatCheck` also compares the version, which has them. If that differs, the named rows replace the others.

**Test.** `RepeatedImportsTest.aFileThatIsImportedAgainWithItsWaybillsGetsThoseNames`.

**Cost.** A count between the two imports is in doubt.
