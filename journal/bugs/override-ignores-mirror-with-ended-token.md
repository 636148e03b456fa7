# An override passed a closure in a mirror whose token had ended

Status: fixed

**Found by** a trial of the guide, on real processes.

**How it showed.** A mirror had R12 closed. Once its unit had heard of a recovery, an override with no hub needed no `--despite`, and said nothing of the mirror. An expired token takes the same path.

**Cause.** An override heeded only a mirror that would answer a query.

**Fix.** It heeds any mirror whose token has not been revoked. That can only stop a truck, and quotes no value. Since 0.5.1, a key in the scope of a revoked one needs `--despite`.

**Test.** `MirrorKeyChangeTest.itsClosuresStillStopATruckOnceItsTokenHasEnded`.
