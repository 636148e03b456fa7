# An emptied hub's word ended a hand-over

**Found by** a tester, with the script `emptied-hub-ends-hand-over`, at de64d38e.

**How it showed.** One hub lost its disk, and the only other holder of three films was retired before the first had them back. That hub was down for 20 s. `submit` then said that it could be stopped, and the films went with it.

**Cause.** The emptied hub made a clean lap over nothing, and said yes. `f` silent hubs were excused on top of it. The design had assumed that the emptied and the silent were no more than `f`, and nothing counted the emptied.

**Fix.** A hub with a new loss notice says in its report that it is emptied, and so counts against `f`. That ends once `R` whole peers, or all peers, miss no share there (`OwnRefill`). It then makes a new lap. Retired hubs that were passed over are also awaited again if they return and owe, unless they are few enough to be liars.

**Test.** In `ShareHandOverTest`: `anEmptiedHubsWordDoesNotMakeUpForASilentOne`, `itDoesOnceThatHubHasItsSharesBack` and `aHubThatWasPassedOverIsAwaitedIfItReturnsWithTheOnlyShare`.

**Cost.** A hub that has lost a disk and has never since had direct links with `R` peers goes on counting against `f` in hand-overs of shares.
