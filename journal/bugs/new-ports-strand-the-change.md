# A change of every hub's port never leaves the hub that took it

Status: fixed

**Found by** two independent tests of the fixes, at 1da3a062. It came with [hubs that move by themselves](wiped-hub-listens-on-old-port.md); one of the two scripts shows it in 0.2 too.

**How it showed.** `submit` stayed at 1 of 2 copies, and that hub was cut off, also after a restart. The others stayed on the old roster.

**Cause.** A hub closed its link to each peer whose address had changed, before the change had crossed it, and dialled a port where nobody listened yet. A second later it left its own old port.

**Fix.** A link lasts while its key does. The hub dials the new address meanwhile, and that connection replaces the old one. Keeping the old link without dialling would have left it inside TLS for good, since both UDP ports move.

**Test.** `OperatorTrustTest.aChangeOfEveryPortSpreads`, seen to fail without the fix. Both scripts are right. [A rotation of ports](rotated-ports-never-move.md) and [a node that is off meanwhile](node-off-while-all-ports-move.md) have files of their own.
