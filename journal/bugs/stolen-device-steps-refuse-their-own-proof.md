# `roster revoke` refused the listing that the guide's step had written

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** With 1,500 units, `query --unit -o` wrote a short proof, and `revoke --seen` reads only full ones.

**Cause.** A short proof was the default for every query over a network.

**Fix.** A unit's listing is short only if `--short` asks for it. A cut-off is checked against the witnesses and the whole roster, which only a full proof has.

**Cost.** That file is larger in a large cluster.

**Test.** `SigningTest.aListingThatATokenFetchedFromALargeClusterWillDoForARevocation`.
