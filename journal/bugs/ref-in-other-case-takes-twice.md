# A ref that was retyped in another case took stock twice

**Found by** the script `sums/ref-in-other-case-takes-twice`, on release 0.4.0.

**How it showed.** A dispatcher lost the reply for `Truck-7`, and asked again for `truck-7`. Both takes counted, with no doubt.

**Cause.** The decision's request id was a hash of the ref as typed.

**Fix.** It is a hash of the ref's fold. A unit looks for both forms, in its outbox and at the hub, and for a cancellation under any spelling. The subtractions keep their ids, so units of 0.4.0 can still cancel them, and hubs still pair them with that release's.

**Test.** `CancellationTest.aRefThatIsSpeltOtherwiseDoesNotTakeAgain`.

**Cost.** Two more small questions for each take. A program whose refs differ only in case or spacing must change them. A take of 0.4.0 is still known only by its own spelling. So is any take at a restored unit that has no link of its own and whose token may not read decisions.
