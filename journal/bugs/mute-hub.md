# A unit waits at a mute hub

Status: fixed

**Found by** the history checker, in [a simulated run of `eclipse.json`](../eclipse.md#simulated-for-04-it-fails-again).

**How it showed.** A unit waited 25 s at a hub that took its bytes and never answered, and dialled no other.

**Cause.** A unit is patient while its oldest batch is moving, and the transport only says how many bytes have moved in all. So each later batch passed for progress of the oldest,
and about doubled the unit's patience. It has nothing to do with the hubs' routes, as was first guessed.

**Fix.** `SendWindow` counts how much of what it sent has yet to move. A batch that is sent after the oldest has crossed earns the hub no time.

**Cost.** None known.

**Test.** `BadHubsTest.newRecordsThatAMuteHubTakesDoNotPassForASlowLink`. The rig had never reported a message's last packet as moved, which hid the bug.
