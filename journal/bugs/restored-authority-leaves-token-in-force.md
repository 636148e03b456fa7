# A restored authority left a revoked name's token in force

Status: fixed

**Found by** a trial of the operator's tools on real processes.

**How it showed.** The authority's folder was restored from before a token was made, and its holder was given another under the same name. Revoking that name exited with 0, and the first token still read.

**Cause.** A name was turned into the ids in the folder's own notes, which no hub can give back.

**Fix.** A revocation by name also lists an id that stands for the name and its present generation, so hubs refuse any such token, whoever signed it. The next token of that name has a generation that is higher by one. No format changes, and a hub of 0.5.0 still goes by the noted ids. A warning in `roster update` was the other way, but that command cannot tell that a folder was restored.

**Cost.** Each such revocation has one more id.

**Test.** `ClusterTokensTest.aNameIsRevokedAlsoForATokenThatTheFolderHasForgottenAndCanBeGivenAgain`.
