# An export fails if rot is found just before it starts

Status: fixed

**Found by** `BackupTest.anExportThatComesUponRotWaitsForGoodCopies`, which failed once on a busy machine.

**How it showed.** "This hub has damaged records. Try again", with exit 1, a moment before the hub had mended them.

**Cause.** An export waited 20 s for rot that it found itself, and not at all for rot that the scrubber or the index had found first.

**Fix.** It waits as long for both.

**Test.** The same test, which reaches this path only when it loses the race.
