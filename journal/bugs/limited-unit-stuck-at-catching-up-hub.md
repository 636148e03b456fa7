# A limited unit waits at a hub that is catching up

**Found by** a tester's script, `limited-unit-stuck-at-catching-up-hub`.

**How it showed.** Its records were saved, but `append` waited 20 s and exited with 3, though two complete hubs were in reach.

**Cause.** A hub says which records are denied only once it holds the unit's whole log, and the unit asked no other.

**Fix.** The unit leaves a hub that has not answered in 4 s. Each miss doubles that, since the link may be at fault.

**Test.** `WrongDenialsTest`.

**Cost.** Each such command takes those 4 s more.
