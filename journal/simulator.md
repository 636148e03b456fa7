# The simulator, and whether its checks can fail

## The problem

About 3,500 seeds had passed, and that says little unless a wrong product would fail them. So we read
the judge for excuses, planted six bugs, and looked at which rare paths were never reached.

## Planted bugs

Each was compiled on its own, ahead of the product on the class path, and run on seeds 1 to 200, which
are the ones in CI. None was committed. The figures are from around commit 63d71dd; any change to the
protocol's timing moves them.

| Bug | Patch | First seed | Of 200 | Caught as |
|---|---|---|---|---|
| `W` one too low | `Quorum.receipts()` minus 1 | 1 | 164 | Saved with 3 of 4 copies |
| `R` one too low | `Quorum.witnesses()` minus 1 | 1 | 168 | Too few witnesses |
| The same, before witnesses were counted | | 25 | 32 | Complete without a saved record |
| A receipt before the sync | `ReceiptSigner` waits for no mark, and looks at what is written | 4 | 62 | Saved with 3 of 4 copies |
| A lost hub as a witness | `Standing.countsIn` ignores `lost`, in hub and checker; receipts and recovery still heed it | 1 | 47 | Too few witnesses (44), a missing record (3) |
| The same, before witnesses were counted | | 25 | 3 | Complete without a saved record |
| Prefixes by size alone | `Sighting` skips the state root, and compares spelled entries by size | 1 | 39 | The outside checker refuses the proof |
| The same, with the outside checker ignored | | 55 | 5 | Complete without a saved record |
| A merge by arrival order | The index lists a key's candidates as their units first arrived | 1 | 148 | A wrong answer |
| A subtler one | Of two branches with one request id, the later to arrive cannot outrank the earlier | 17 | 14 | A wrong answer |

Three in 200 was too thin for the lost hub, so the judge now also counts witnesses, with its own
arithmetic. It works out `W` for itself too.

We added the *tight split* before planting anything, reasoning that a random partition seldom leaves
exactly `W` savers, a liar who speaks to both sides, and a saver who then changes sides with an empty
disk. We did not measure the bugs without it.

The scripted tests were checked the same way. Dropping the rule that a change of hubs must be saved,
or the rule on loss notices, fails the one test that is named after it. Two tests were too weak at
first. The test of twelve losses passed with `W` too low, since it looked before the record was queued.
The saboteur missed a removed bounds check, since it almost never sent a full report of the wrong
length. Both now fail as they should.

## What it found in the product

| Found by | Bug | Fix |
|---|---|---|
| Early seeds | A hub signed a historical proof whose roster did not name that hub, so no checker could take it | 7275d81 |
| Early seeds | A retired hub kept its units instead of sending them on | 7275d81 |
| Early seeds | While the roster was forked, only hubs of one branch could sign a proof | eace438 |
| Seed 58 | A hub whose only copy of a branch was damaged never counted again if peers had as many records on another branch | `Salvage.lacks` |
| Reading on from that, then a script | The same, if peers held only the start of the damaged range | `Needs.unforkedEnd` |
| Sabotage, 3 seeds of 120 | A liar that was for a moment a hub's only neighbour sent timings whose sum overflowed. The hub then sent no bundle until it was restarted | `Peer.distanceMillis` |

None was a false `saved` or a false `complete`. The first seeds to fail (43, 65, 212, 217, 370, 1785,
1798) were not recorded against their causes. Seed 58 needed a new fault, rot in a record's only copy:
until then no run had reached `Salvage`. Jazzer ran 2.8 million frames through `Wire.decode` in a
minute and found nothing.

## Failures that were the simulator's own

- **189.** A unit was started while its disk was still set to die, and was blamed for not opening it.
  The excuse lasts only until that power cut. But a failed append or sync was excused at any time; it
  now has the same limit, and what was queued must come back.
- **387, 667.** While settling, units were given only the present hubs, which an old roster does not
  name. They may now dial retired hubs too. That alone is more lenient, so a run now goes on to switch
  the retired hubs off and save again. The product's limit is real: a unit whose roster names no running
  hub cannot find the cluster.
- **2621, then 72.** The judge missed records that had been synced. The first fix noted a hub's tips once
  for each event, and seed 72 still failed. Watching every append with its own mark cleared it, on the
  same run. The judge had also counted any hub that ever lost data as holding everything; it no longer does.
- **The slow link.** Frames of a broken connection stayed queued on a throttled link, so a hub at
  16 kB/s never caught up. A reset now empties the queue.

## What 100,000 seeds found

At commit ffd2509, 38 failed, from five causes. None broke a promise about `saved` or `complete`, though
three seemed to.

| Seeds | Cause | Whose | Fix |
|---|---|---|---|
| 24, such as 90968 | A forced change left saved records on retired hubs alone. Their unit had dropped them, so its log had a gap and it never saved again | Product | `Company`: a hub with a lasting gap fetches from retired hubs. The unit says what it waits for |
| 8423, 52091 | Receipts reached a unit before their roster. When it came the unit showed "5 of 5" and saved nothing, since receipts sent again were no news | Product | `UnitNode` counts again when its roster moves |
| 54317 | A hub gave up damaged records, became lost, and so took up a retired hub again. Its next report to that hub was a negative growth, which threw | Product | `Peers.enrol` starts a returning hub's reports afresh |
| 8, such as 86170 | In a chain of hubs, retiring some split the present ones for good, which the chain was meant to rule out | Simulator | Each present hub is linked with the next `f + 1` after every change |
| 18354, 25771, 35670 | `complete` without a record that only the hubs before a forced change had saved, which is not promised | Simulator | The judge excuses just those, once, when the hubs have met |

The 24 reported "this hub has been retired", and we first looked for a fault in failover. That was only
the last refusal on the unit's round; its messages showed every present hub asking for a fill. We read
the messages of four, and the rest have the same symptom and pass with the fix. The simulated outbox
keeps nothing or 1 MiB of what is saved, and the real one 256 MiB, so this is far rarer in use.

With the judge corrected, 18354 and 25771 failed later: old hubs that had not heard of the forced change
went on saving, until the run switched them off. The run now tells them first, as an administrator must.
We then ran 991 fresh seeds on a private build in which every run could force and change hubs and empty
disks, and half of the small ones had a chain. None failed, and the excuse covered 23 acknowledgments.

A unit whose dropped records no hub has at all still needs a new key.

All 100,011 seeds ran again at 67fecb3, a hundred of them with 60 hubs. One failed, 41484:
see [late loss notices](late-loss-notices.md).

## Two tests that passed by luck

Any change to the protocol's timing gives each seed another run, and two tests then failed now and again.

**The old disk that a peer exposes** came in 2% of seeds: 4 of 200 at one commit, and none at another. It needs a
run that has old disks and `b = 1`, a second strike before the faults end, a coin, and room in both budgets, where
other liars have often come first. Removing the coin (020501d) gave 3 of 200 at the next shift, so we put it back.
Each run now ends with such a rollback, once a peer has seen the newer disk. It must then be noticed, so it needs no
liar's place, and the run fails if it is not. That reaches the path 141 times in 200 seeds, and leaves all that
comes before it unchanged.

**What a hub keeps under sabotage** was measured over 40 s, against one object for four messages. We first blamed
the memos on the signatures of some 1,100 loss notices, which come only where `SignatureMemo` misses. But on 24 other
seeds the limit was exceeded 9 times with the memos and 5 times without, and 6 seeds sent too little nonsense. A count by
field over 300 s found nothing unbounded. The standings and spelled entries of recent inventories, and loose parked
runs, swing by up to 2,000 objects, while the limit was 360 to 1,300. One list does grow throughout, by about
4 objects a second: the rogue unit's runs beyond a gap, which `Parking` bounds at 21 MiB. The test now leaves the memos out,
runs for 16,000 messages, and allows one object for five. The 24 seeds grew by 90 to 2,877, of 3,200 allowed.

## Left as it is

- That slow link showed something true. Peers pace inventories by their median link, and sent that hub
  1.7 MB of them in its first 10 s, ten times what its link carried. It catches up, but had 227 of 600
  records of 2 kB after 100 s, when the link could have carried them all.
- An enrolled hub can spend others' CPU: a standing may list 32 false notices for each hub, and a bundle
  thousands of heads, and each costs a signature check. The simulator gives CPU no cost.

## The cost of a seed

Half of the 0.65 s was thought to be Ed25519. A stand-in signature would remove all of that, but needs a
way to switch real verifying off in the code that outsiders trust. `SignatureMemo` only remembers what
the same thread has just signed, so it changes no verdict, and forgeries still meet the real library. It
took a cold run of 90 seeds from 110 to 83 s of CPU, on a loaded machine. With the stricter judge and the new
faults, seeds 1000 to 1998 took 0.45 s each, compiling included, and all passed.
The rest is flat: a run carries about 17,000 inventories,
and fewer would be a different protocol.

## What it does not model

Threads, sockets, TLS, the read service and its shared proofs, RocksDB, sampling, challenges and CPU time.
A hub's pause of a unit's connection is ignored. Logs have hundreds of records, so no byte bound is
reached. A roster change gets no acknowledgment here, so claim 2 is checked for units' records only.
Changes of hubs keep `b`. A paused machine's monotonic clock runs on.

## Redeployed hubs, rotten last batches and hubs that return

These three faults were added after their bugs had been found by hand. With the two flaws of the first two put back together, 2 of seeds 1 to 800 fail
with a stale `complete`, so the scripted tests remain the surer guard. The calls that tell former hubs are modelled, and only the choice of whom to call is real code.

Of 11,500 seeds run with them on three builds, two failed, [both for one cause](bugs/new-store-with-only-bad-sectors.md). A seed of the tests' own list showed
[a false alarm in the judge](bugs/judge-misses-records-under-a-bad-head.md).
