# The two ends of a link disagree

Status: fixed

**Found by** `muster sim waits 100505`.

**How it showed.** A hub had next to no CPU for 20 s. For 18 s after that it was idle, heard from one peer of five, and saved nothing. A longer case broke `not_proved`.

**Cause.** Its peers had no echo from it, took their links for useless, and changed to routes. The hub rightly blamed itself and kept its links, and a hub ignores what is routed
from a peer that it links with. The peers also gave up after 5 s and not 15, since a short silence had passed for a trial of the link.

**Fix.** A hub that nobody has echoed greets its other peers again once one does, which brings them back to the link. A silence is no trial.

**Cost.** None known.

**Test.** `RoutesTest.aHubThatNobodyHasEchoedGreetsItsPeersAgainOnceOneDoes` and `aSilenceThatEndsIsNoTrialOfTheLink`.
