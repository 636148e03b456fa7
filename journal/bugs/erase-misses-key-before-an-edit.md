# `erase` says nothing of the key that a record had before an edit

**Found by** a tester's reading of the code.

**How it showed.** A casualty was reported under a wrong tag, and an edit moved the report. Erasing the right tag left the first version readable, with no word.

**Cause.** `erase` looked only for keys that are spelt alike.

**Fix.** It follows `supersedes` through the kind's history, and names each key that it reaches. It does not erase them, even with `--look-alikes`, since a mistyped tag is often another person's.

**Test.** `EraseTest.theKeysThatACorrectedRecordHadBeforeAreNamed`.

**Cost.** The kind's history is read twice. A row that moved between two versions of a sheet has no such tie, and is not found.
