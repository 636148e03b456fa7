# After a restore, the edit that follows an unchanged one gets 409

Status: open

**Found by** the design of [notes from the log](../notes-from-the-log.md).

**How it shows.** The phone is refused until it sends the unchanged edit again.

**Cause.** An edit that changes nothing writes no record, so a restored unit cannot learn of it.

**Test.** None in the repository.
