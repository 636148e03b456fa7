# A mislaid change was written again without its interim branch

Status: fixed

**Found by** [a trial of the roster's fixes](../trial-of-recovery-and-guards.md), with a script of this name.

**How it showed.** A revocation was signed behind a change of hubs that waited. `submit` refused the file of `roster show -o`, and the stolen unit saved another report.

**Cause.** The authority's folder keeps only the whole roster, and `show` wrote that alone.

**Fix.** `show -o` signs the interim branches again, but only those that the roster already abandons. From a file, it copies them.

**Cost.** It then needs the key's passphrase, for 30 days after a change of hubs that a revocation has followed.

**Test.** `SigningTest.revocationsPassChangesOfHubsInWhateverOrderTheyWereSigned`, with `rum`.
