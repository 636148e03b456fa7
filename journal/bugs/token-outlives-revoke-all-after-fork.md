# A token outlives `revoke-token --all` after a fork

**Found by** the script `privacy/token-outlives-revoke-all-after-fork`.

**How it showed.** A spare copy of the authority's folder revoked all tokens, and one that the first copy had made still worked.

**Cause.** Each copy counted generations from its own roster, so both signed generation 1, which the token had.

**Fix.** A new generation is the time of signing, so it holds as soon as a hub has it. If two branches each revoked all, `resolve-fork` does so once more, which covers wrong clocks and changes signed by 0.4.0.

**Test.** `ForkResolutionTest.ifBothBranchesRevokedAllTokensNoneOfEitherIsLeft`.

**Cost.** After such a fork, all cluster tokens must be made again.
