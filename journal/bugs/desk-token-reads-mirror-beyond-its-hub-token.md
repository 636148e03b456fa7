# A unit's token reads what its hub token may not

Status: fixed

**Found by** a review of 0.5.0, with the script `desk-token-reads-mirror-beyond-its-hub-token`. The test that was written for it found the second route.

**How it showed.** A desk ran with a token for roads and supplies. `/desk/v1/mirror` refused the mirror's casualties, and `/v1/query` gave them. Also, a dry run of `/v1/import` with a nearly empty file listed the rows that it would drop, with their values, and left no record.

**Cause.** Each route had to remember the check.

**Fix.** `DeskReads` alone holds the mirror's reader, and checks the token for both routes. An import's dry run and its list of changes need the token to read the kind. An import that passes unasked still needs no such right.

**Cost.** Only its hub can tell what a hub's own token reads. If it [has never said](dry-run-confirms-guess-while-hub-is-silent.md) and is out of reach, an import over HTTP that must be accepted gets a 403, and has to be made with `muster import`.

**Test.** `DeskTokensTest` asks every route with each sort of token, and fails if the server has a route that it does not ask.
