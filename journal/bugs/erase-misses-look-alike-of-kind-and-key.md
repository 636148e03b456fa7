# `erase` misses a resolved look-alike whose kind and key both differ

Status: open

**Found by** the fixing of [the case where only the key differs](erase-misses-resolved-look-alike.md).

**How it shows.** Such a record can still be read after `erase --look-alikes`.

**Cause.** Superseded look-alikes are found in the history of the named kind, and other kinds' histories are not read.

**Test.** None in the repository.
