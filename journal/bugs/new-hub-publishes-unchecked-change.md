# Starting a new hub publishes its change, past the check of `submit`

Status: fixed

**Found by** an independent test of the fixes, at 1da3a062.

**How it showed.** Of five hubs two are down, and `submit` would refuse a replacement. The new hub is joined with `--roster CHANGE` and started. Every hub then had the change, the hand-over could not
finish, and appends stayed `accepted`. Nothing was lost.

**Cause.** The first guess was that hubs take a longer roster from any peer. But they do not link with a key that they lack. The replacement had the old hub's address, so the others dialled it, met the
wrong key, and [asked there for the roster](forced-out-hubs-keep-saving.md). A new hub already kept from *bringing* its roster to others, and still answered when asked.

**Fix.** Until it has taken over, a new hub refuses its roster to older hubs. A forced change is exempt, since it needs no hand-over.

**The same elsewhere.** `join --roster CHANGE` at a hub that serves already, and a start, did it too. That was repeated on processes. `join` now asks the other hubs, and refuses if those that answer all lack a change
of hubs that is not forced. If none answers it cannot tell, and goes on, since that is what `--roster` is for.

**Cost.** An older hub cannot `join --via` a newer one that is lost or has yet to take over.

**Tests.** `OperatorTrustTest.startingANewHubDoesNotPublishAChangeThatSubmitRefuses` and `norDoesJoiningAHubThatServesAlready`, both seen to fail without the fix. The first was rewritten: as an expected failure
it waited for the new hub to link, which only the bug allows. The finder's script is right.
