# A ref that is retyped in another case takes stock twice

Status: open

**Found by** the script `sums/ref-in-other-case-takes-twice`, on release 0.4.0.

**How it shows.** A dispatcher loses the reply for `Truck-7`, and asks again for `truck-7`. Both takes count, with no doubt.

**Cause.** Refs are compared exactly, since programs written for 0.3 may use both spellings.

**Test.** None in the repository.
