# The list of contested keys takes minutes in a large store

Status: open

**Found by** `muster large-store` at [200 GB](../large-store.md).

**How it showed.** `query --contested` took 508 and 563 s, where release 0.3 took 11.8. Straight after the fill it timed out.

**Likely cause.** It now prints every report of each key, and not two. That was not profiled.
