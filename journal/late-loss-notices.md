# Loss notices that come late, and hubs that run twice

## The problem

A hub used to mark itself lost whenever it heard a notice of its own that its disk did not know. Two
faults came from that one rule.

- **Seed 41484.** Three hubs, `f` = 2, so `R` = 1. Hub 2 lost its disk, told hub 1, lost it again, and
  recovered with hub 0, which had not heard of the first loss. After a power cut it heard of it, and
  marked itself lost again. The other two had lost their disks by then, and none could recover.
- **One folder run twice.** Each copy answered the other's notice with one of its own, until the hub had
  32 and could never count again.

## Options for the late notice

| Option | Why not |
|---|---|
| Each notice names the one before | Our earlier guess. An empty disk does not know the one before |
| Ignore unknown notices in the run that was itself lost, since only a restart can roll a disk back | Our first plan. The trace has a power cut between the recovery and the notice |
| Order notices by the hub's wall clock | A machine that has lost its disk may well have lost its clock |
| Let a hub recover from all the others, lost or not | Safe within the budget. Beyond it, a cluster of empty disks would call itself complete |
| **Judge by inventories, which say more than notices** | Chosen |

What an old disk must not do is count while it lacks something that the hub signed for. A notice says
only that some run was lost, and a lost run signs for nothing. So a disk that remembers a loss of its
own now just lists an unknown notice. It is lost if a peer shows it an inventory that it cannot account
for, and that either lists its last loss, or counted under a loss that its recovery had not heard of.
A disk that remembers no loss is still lost on hearsay, since that can only be news.

This would have opened a hole: a later, empty run could replace a peer's last inventory with one that
lacks the old disk's loss, and so hide what was signed after the copy was made. A hub now inherits the
notices of the inventory that it is shown, before it signs anything for that peer.

One case stays undecidable, and is settled for safety: two losses, each followed by a recovery that never
heard of the other. That needs two sets of `R` hubs with no common member. It costs one more recovery.

That recovery could stall: with `b` = 0 and `f` other hubs lost, each waited for the others, although the disk in
doubt held everything. Making every recovery meet the one before would take `W - 1` peers in place of `R`, which is 14
and not 7 at 20 hubs, and so stall far more often. Instead a disk that is only in doubt also recovers once it holds
all that every other hub has, lost or not. An empty disk never does, so empty disks still cannot vouch for each other.

We had called that rule safe within the budget, and as first stated it is not. Hub A shows an empty disk and then recovers
from B; B is wiped and shows an empty disk too; and the record is on A. So each inventory must list every notice that we know,
which puts them all after the last loss.

## Options for the twins

Stopping both is simple, but a stray copy would then take a good hub out until someone restarts it. Exiting
would have systemd restart the copy, at two notices a turn. Backing off only makes the 32 last longer.

A notice's nonce now names the run that signed it and the run whose word caused it. A run that is named has
a living twin, since its boot number is random. It answers once, and recovers. If it has already been lost
in this run, it stands down instead: it signs nothing more and drops its links. Its receipts never list
the other's notice, so the other's recovery covers them, as it would those of a lost disk.

Two copies that were both lost already, and named each other at once, both stood down: 8 of 8 scripted runs. Now only the
one with the higher boot number does, and the other answers once more. The stray copy wins half the time, since nothing that
either can sign shows which is the stray. [Later](hand-over.md#the-smaller-faults) the newcomer was made to give way.
