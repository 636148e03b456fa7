# A first take under `sudo` stops all later ones

Status: open

**Found by** the script `service/sudo-decide-stops-every-take`, on release 0.4.0.

**How it shows.** The unit's owner gets the exit code of a no-go for every take.

**Cause.** `Dispatcher` makes the lock file `taking` without `NodeOwner`, so it stays root's.

**Test.** None in the repository.
