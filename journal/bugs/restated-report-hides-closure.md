# The gateway writes an older "open" over a phone's new closure

Status: open

**Found by** [an independent check](../independent-check-of-the-flat-path.md), on d45b0673, with two hubs, one gateway and curl.

**How it shows.** In both cases the phone hears "Saved", the road reads `open` with no doubt, and `decide --require road:R1:state=open` gives a go.

1. Phone A reports a road open, and two hours later so does phone B. An hour after that, A edits its form to say `closed`.
2. Phone B reports a road open. An hour later phone A, whose clock is a day slow, reports it closed.

**Cause.** The gateway takes the report with the newest time for the unit's value, and writes it again after any older one. An edit keeps its original's time.
The records then look like those of a unit that has seen the closure and overruled it.

**A fix.** An edit that changes a value has no known place in the order, so it could be written last, which puts the key in doubt.
The second case has the bytes of a phone that was out of range for a day, so only a doubt on every late report that differs would catch it.

**The way around.** Report a change on a new form, and keep phones on network time.

**Test.** None in the repository.
