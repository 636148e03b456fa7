# A mirror warned of revocations that it had allowed for

Status: fixed

**Found by** [the first trial of installing](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** After any change of the roster, it said that every revoked writer's reports might no longer count.

**Cause.** It asked whether the unit was revoked, and not whether that was news.

**Fix.** It compares the unit with its entry in the roster that the mirror was made under.

**Test.** `MirrorKeyChangeTest.itWarnsOnlyOfRevocationsThatItHasNotAllowedFor`.
