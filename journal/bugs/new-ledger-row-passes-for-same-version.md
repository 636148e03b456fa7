# A new row in place of an equal one was never written

**Found by** the script `new-ledger-row-passes-for-same-version`.

**How it showed.** A doubled line was deleted and the day's equal ration added. The import said that nothing changes.

**Cause.** A version covers only keys and amounts.

**Fix.** `RepeatCheck` compares the rows first. If one is fresh, the file is written as a version of its own.

**Test.** `RepeatedImportsTest.aNewRowInPlaceOfAnEqualOneIsANewVersionAtEveryUnit`.

**Cost.** A unit that can read the last version neither in its outbox nor at a hub still cannot tell.
