# Retiring the last public hub at work stopped all saving

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** One public hub was down, and the other was retired with `--hub`. Three hubs behind NAT were left, enough by number, and none could reach another.

**Cause.** The guard counted hubs that were in reach only through the one to be retired.

**Fix.** A change must leave a public hub that is at work, or bring one. Changes of address are judged too. The rule goes by addresses, since hubs dial only public ones. It does not see public hubs that damaged links join only through the retired one.

**Cost.** None.

**Test.** `ChangesBehindNatTest.theLastWorkingPublicHubIsNeitherRetiredNorHidden`.
