# A unit sent a large record in parts to a hub of 0.4.1

Status: fixed, before any release

**Found by** reading the code.

**Cause.** A unit whose roster has level 0.5 may still reach a hub of 0.4.1. The link rewrote the unit's hello for such a hub, but the session did not know that, and chose parts by the hello that it thought it had sent. The hub ends a link that brings them.

| Option | Outcome |
|---|---|
| The hub says first that it takes parts | Built, and [taken back](two-fixes-taken-back.md). It is one more message on every link |
| Hold the hello until the handshake has shown the version | Reasoned. Every simulated link would need a new event, and every run's timing would change |
| **The link tells the session when it has met the previous release** | Chosen. Nothing changes on other links |

**Fix.** The hello is queued at the dial, before the version is known. On meeting 0.4.1, the link tells the session and drops that hello unsent. The session says it again at the old level, as it does all later ones, and sends parts only after a hello of 0.5.
So one place decides both, and the link rewrites nothing.

**Test.** `PreviousHubTest` checks that such a hub is sent only what it can read. `launch/upgrade/level.test.mjs` gives a record of 600 kB to a real one.
