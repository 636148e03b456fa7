# A relay is blamed for the slow hub behind it

Status: fixed

**Found by** `muster sim waits`, in draws 100510 and 100315.

**How it showed.** In a cluster of three, the hub with a faded uplink, or with no CPU, was given the relaying. Saves at the others waited seconds for it.

**Cause.** Its confirmations came late, so the sound relay seemed not to have passed chunks on, and was shunned for up to a minute. And of two peers, the slower one's lag could count as the usual.

**Fix.** A confirmation gets time for its sender's lag and full uplink. What one hub alone has is not usual. A hub whose uplink is full also leaves signing to roomier ones.

**Cost.** A hub that claims a long lag can delay the resending of chunks that are meant for it.

**Test.** `BroadcastTest.relaysAreNotBlamedForConfirmationsThatAStarvedHubHoldsUp`.
