# The test of stored tokens needed one port to be free

Status: fixed

**Found by** a full CI run on a very busy machine.

**How it showed.** `verify --audit` with a token of 0.1.0 could not connect, though the hub was answering other commands.

**Cause.** A fixture's token files have the port that the system once gave its hub. The hub tries that port again, and takes another if it is in use, as any passing connection can make it. The checks that a token is refused would then have passed for the wrong reason too.

**Fix.** The test gives those files the hub's present address, as the test of histories already did.

**Test.** `stored.test.mjs`, which was run once with that port held by another program.
