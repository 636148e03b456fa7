# A hidden hub saved one turn in 2.5 s, long after its fade

Status: fixed

**Found by** `muster sim waits`, in draws 223 and 383.

**Cause.** Bundles were spaced for a full path however much waited, and each takes one turn of a log. A hub's own catch-up spaced them too, though that was meant for inventories.

**Fix.** A bundle of 4 kB leaves at once, and only a queue on the way spaces smaller ones. Draw 383 passes. Draw 223 is still late during its fade.
