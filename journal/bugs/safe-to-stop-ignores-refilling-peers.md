# `safe_to_stop` ignores peers that are still refilling shares

Status: open

**Found by** a reading of the code. It has not been reproduced.

**How it shows.** A hub may be called safe to stop while an emptied peer lacks its shares, so attachments could have fewer than the fault budget needs.

**Cause.** `safe_to_stop` does not ask whether peers have their shares back.

**Test.** None in the repository.
