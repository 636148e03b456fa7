# After a rotation, nothing listed the tokens to make again

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md). The new folder has no tokens, and `token list` refuses the old one. A desk and a courier each found out by failing.

**Fix.** `roster rotate --to` lists each token that it ends, with its role and kinds, also in a dry run.

**Test.** `RotationTest.afterARotationAllThatWasSignedVerifiesAndTheOldKeyDoesNothing`.
