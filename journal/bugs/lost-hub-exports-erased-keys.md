# A lost hub's export has erased keys

Status: open

**Found by** the fixing of [the same leak in queries](restored-hub-shows-erased-name.md).

**How it shows.** A hub is restored from before an erasure. While it is lost, its export has the keys of the erased records.

**Cause.** The hub has not heard of the erasure, and exports its keys since it may have the last copy.

**Test.** None in the repository.
