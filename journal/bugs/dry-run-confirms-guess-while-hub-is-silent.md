# While its hub was silent, a desk's dry run could confirm a guess

Status: fixed

**Found by** reading [the fix for a quoted record](desk-dry-run-quotes-record-that-its-token-may-not-read.md).

**How it showed.** The desk had a hub's own token, which may not read some plain kind. While that hub was silent, a dry run of an override passed for the value that the unit's own report has, and was a no-go for any other. So it did with a token that the hub had revoked, and for every kind while the token's file could not be read.

**Cause.** Only the hub knows what its own token may read, and `Decider` took "not refused" for "allowed".

**Fix.** The unit's server now needs evidence. It asks its hub at `/v1/token` when it starts and once a minute, and keeps the answer in `hub-token-kinds.json`, under the token's hash. A refused token reads nothing. With no such note, a mirror that was made with the same token shows that its kinds may be read. Any other kind is unknown, so a key on which the unit has seen records needs `--despite`, whatever they say. `DeskHub` is the one place that knows what the desk may read.

**Rejected.**

| Option | Why not |
|---|---|
| Remember each refusal | The guesser need not ask while the hub answers |
| Remember the kinds of `/v1/kinds` | It leaves out a kind that has no record yet, so the first truck of an outage would need `--despite` |
| Write the kinds in the token's file | Files that exist have none, and it would not show a revocation |
| Hold `muster decide` and the library to it too | They have the unit's folder, and so its plain records |

**Cost.** One small request a minute. A desk that has never reached its hub with this token, or only a hub of 0.5.0, needs `--despite` on keys that it has written and does not mirror. In return, an import's dry run works while the hub is silent. A revocation in the last minute before the silence may not be known.

**Test.** `DeskTokensTest.whileItsHubIsSilentOnlyWhatATokenIsKnownToReadDecidesAnOverride`. On real processes, with the hub killed, 0.5.0 told the right name from a wrong one. This build does not, and still passes an open road, also after the unit is restarted.
