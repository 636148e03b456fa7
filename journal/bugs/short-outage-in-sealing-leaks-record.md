# An old link delivers the plain original of a record that has been sealed

Status: fixed

**Found by** a review of 0.5.0, with the script `short-outage-in-sealing-leaks-record`.

**How it showed.** A unit's link was out for 15 s, while it queued a casualty and the authority sealed that kind. The unit encrypted the record and had the copy saved. Seconds later the name reached every hub in the clear, on a second branch. A reader who was dropped in the outage could open such a record too.

**Cause.** The record lay in the system's buffer for the dead TCP link. A plain close leaves the system sending that for minutes, and the hub took whatever an old link brought.

**Fix.** There are two parts, and [knowing what has left](../knowing-what-has-left.md) says why it takes both.

- Every link of a unit is reset when it closes, also by a kill. Links that were given a record are closed before it is replaced.
- A hub takes no record of a kind whose protection has changed since the link's hello, unless the record shows that its unit knew. The unit dials again, and encrypts what the hub then lacks.

**Cost.** A unit with such a record in flight changes links once. So does one that sends a decision or a bare amount of that kind on a link from before the change.

**Test.** `LeavingModelTest`.
