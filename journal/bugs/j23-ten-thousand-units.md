# J23: at 10,000 units, the slowest reads had no proof in time

Status: open

Recorded in the manual's figures for 0.2, from 60 machines of two cores. Nothing was lost or wrong.

**What was tried.** In the timed simulator, 8 s of that load with 10,000 units had all 6,591 records saved and all 79 reads `complete`, in
446 ms at worst, against 263 with 900 units. So the protocol does not stall. Real processes on one machine could not be tried: the
units' outboxes passed its limit of 20,000 open files.

**Cause.** Not established. The simulator leaves out TLS, HTTP and the checking of proofs, which here are 853 kB each. The real hubs also
started cold, with 10,000 handshakes to make.

**Test.** None shows it, since it has been seen only on 60 machines.
