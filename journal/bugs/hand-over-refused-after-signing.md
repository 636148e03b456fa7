# A hand-over that must wait is refused only after it is signed, and holds up later changes

Status: open

**Found by** a review of [the guard in `submit`](hand-over-guard-counts-lost-hubs.md), as a lead.

**How it shows.** With one of three hubs up, `roster retire-hub` signs, and `submit` refuses. The roster is a log, so a revocation that
is signed next is refused with it. Nothing is lost, and the cluster goes on as it did.

**What was done.** With `--hub`, signing and `--dry-run` now ask `submit`'s question first, and print the answer.

**Why it stays.** The authority is offline, and a signature cannot be taken back. So only signing with `--hub` could refuse.

| Option | Why not |
|---|---|
| Refuse to sign with `--hub` | Nobody can tell that a hand-over will *never* finish. Hubs that are down or full now may be back when the file arrives, and the reverse. The acceptance script `hand-over-guard-counts-lost-hubs` also requires that this signing succeeds |
| Let the revocation pass the change | It would be a second record at one position, which is a fork. To abandon a change of hubs must be forced, since somebody may have submitted it |

**The way around.** Bring hubs back, or force a change on top, which gives what forcing at first would have given. If the file has gone
to no hub, destroy it and put back the authority's last backup.

**Tests.** `SigningTest.aDryRunSaysThatTooFewHubsAreInReachForTheHandOver`, and `aHandOverThatMustWaitHoldsUpNoLaterRevocation`, expected to fail.
