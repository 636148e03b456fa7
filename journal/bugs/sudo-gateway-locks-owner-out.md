# Serving phones under `sudo` locks the owner out

Status: open

**Found by** the script `service/sudo-gateway-locks-owner-out`, on release 0.4.0.

**How it shows.** If root was the first to serve phones, the unit's owner can neither serve them nor make a backup.

**Cause.** `Gateway` makes `phones/` and its files without `NodeOwner`.

**Test.** None in the repository.
