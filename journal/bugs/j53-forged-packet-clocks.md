# J53: a liar that forges packet clocks

Status: not a bug

Found by the review of claims that were never tested.

**The worry.** An inventory counts as fresh by a reading of the receiver's clock that its report returns, and that
reading is not signed.

**Why it holds.** A liar can touch three things.

- *The clock in its own packets* comes back only to itself. Otherwise it moves only the measure of the round trip.
- *The reading in its own reports* makes one witness look fresh, which is one of the `b`. A proof is as of its oldest
  witness, and a reading from the future is ignored.
- *The reading in a report that it passes on* is thrown away, and the signed path alone counts.

An honest hub takes the reading just after it has signed, and not before. That is safe only because receipts are
signed on the same thread, so none can come in between.

**Test.** `ForgedClockTest`. The victim reaches the others only through the liar, which hides a saved record, keeps
honest reports from before the save, and hands them over later with fresh readings. With the third rule taken out, the
judge reports "h0 is complete as of 19400 ms without" the record, in all three cases.
