# The protected photo of a carried record could not be fetched

**Found by.** A tester, with the script `saved/carried-protected-photo-cannot-be-fetched`.

**How it showed.** Every hub had a share and the key, and said that it had yet to get the record.

**Cause.** A coding names the first record that listed the file, and the hub looked for the key only there. That record had been given up.

**Fix.** The hub then looks for a copy, in the logs of the writer's successors and, after a forced change, in the writer's own.

**Test.** `GivenUpLogTest`.

**Cost.** Such a fetch reads those logs until it finds the copy.
