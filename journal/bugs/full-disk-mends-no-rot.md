# A hub whose disk is full does not mend rot

Status: open

**Found by** the independent test of hubs at f41f734, as a lead.

**Cause.** `Puller` neither asks for nor takes anything while the disk refuses records, though a good copy is
written in place and needs almost no room. The hub claims nothing meanwhile, and mends once there is room. This
is confirmed by reading only.

**Why it is open.** The protocol cannot tell a full disk from one that fails writes. On the second, a good copy
would wait in memory while the hub called it mended. No fix was tried.
