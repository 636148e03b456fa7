# A hub hung up on a reader while it prepared its table

**Found by** a tester's script, `slow-csv-is-dropped-with-no-reply`.

**How it showed.** A CSV that took over 90 s to prepare ended with no status.

**Cause.** The idle timer knew nothing of a request in progress.

**Fix.** A connection is not idle while it has a request in progress and its reader has taken all that was sent.

**Test.** `ApiConnectionTest.aReaderThatWaitsForTheHubIsKeptAndOneThatTakesNothingIsNot`.

**Cost.** A hub goes on preparing a table for a reader that vanished without closing its connection.
