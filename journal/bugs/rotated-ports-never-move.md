# Hubs of one machine that are given each other's ports never move

Status: fixed

**Found by** a review of [hubs that move by themselves](wiped-hub-listens-on-old-port.md), as a lead. Repeated on three processes.

**How it showed.** The change was saved, and each hub stayed where it was. A unit with the new roster met the wrong key at every address.

**Cause.** A hub kept its old port until it had the new one, so each waited for the next.

**Fix.** A hub first moves to a port that the system picks, and then tries the new one each second. Its links go on meanwhile.

**A second cause,** found by reading the fix. The JDK frees a closed UDP socket's port only at its selector's next selection, and a busy hub makes none. A move now makes one.

**Cost.** While another program has the new port, the hub can only dial. Before, it also answered at the old port, which only nodes with an old roster knew.
A hub that is off during the change, and whose old port another has taken, cannot start until it has run `join`.

**Tests.** `OperatorTrustTest.hubsOfOneMachineCanTakeEachOthersPorts` and `PortTest.aBusyPortThatMovesLeavesItsOldAddressFree`, each seen to fail without its fix. The run on processes is right.
