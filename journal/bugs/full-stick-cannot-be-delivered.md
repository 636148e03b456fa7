# A stick that `put` has filled cannot be delivered

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** A photo did not fit, and `put` ended with `No space left on device`. So did every `deliver`, before it had sent one record of any unit.

**Cause.** `put` wrote until the stick was full, and `deliver` began by writing the roster.

**Fix.** `put` leaves out what does not fit, names it, and exits with 3. On a stick that is full anyway, `deliver` wipes a parcel whose receipts it has checked before it writes them, and writes the roster last.

**Test.** `PouchModelTest.aFileThatDoesNotFitIsLeftOutAndAFullStickIsDelivered`.
