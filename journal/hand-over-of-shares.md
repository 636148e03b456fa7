# The hand-over of shares

Four bugs let a tool say that hubs may go while they alone had a file. Each took silence for a yes. The rule is now in `ShareHandOver`.

## The rule

A saved file has at least `W - b = f + b + 1` honest holders in its epoch. A hub says yes once a whole lap of its sweep has found each of its earlier files saved by today's hubs. So when all but `f + b` hubs of
each epoch since the last finished hand-over have said yes, an honest holder of every file has. An emptied hub says yes with nothing to show, so it [counts with the silent](bugs/emptied-hub-ends-hand-over.md) until it has its shares back. Only `b` hubs that are in reach may be passed over. With none passed over, a stolen retired hub could block every later hand-over.

Shares of an upload that broke off must not block it. A file is left out only if the hubs that were heard cannot rebuild it, and they and the silent ones are fewer than the `k + f` that a saved file had. The old
rule counted every hub that was ever retired as silent, so one leftover could have blocked for good. A yes that leaves such a file out [names the silent hubs](bugs/one-cut-link-ends-hand-over.md), and counts only while those are down.

## Remembering it

| Option | Outcome |
|---|---|
| Ask the hubs of the last two epochs at each `submit` | Once the retired hubs are destroyed, every later `submit` says "not done". Two changes in a row also need the first epoch |
| Check every attachment that a record names | Needs no old hub, but a scan of all records, and one photo that its unit never sent blocks for good |
| Put it in the signed standing, as for records | A new format in every inventory, which hubs of 0.4.0 cannot read |
| **Each hub finds out in the background, and keeps a note** | Chosen. Tools say "done" only once `W` present hubs have the note, so `b + 1` are left to tell a new or emptied hub |

My first version asked only over direct links. In a cluster whose hubs reach each other through relays, it would never have ended, even with no attachments. So each word is signed, and hubs pass on those of hubs that the asker cannot reach.

A forced change declares the silent hubs lost. But a retired hub that has said "not yet" since then is in the note, and is waited for across restarts until the authority forces again.

## Upgrading

A hub of 0.4.0 has no note, and its retired hubs may be long gone. Demanding a forced change would put a declared loss in every proof. So a hub that starts with no note treats the epochs before the one that its records are settled in as it treats forced ones:
it calls their retired hubs, and waits for those that answer. Every start writes a note at once. If that write fails for a whole run, the next start is as trusting.

Hubs of 0.4.0 no longer link with this release, so their empty answer, which stood for a yes that needed no note, is no longer understood.

## Two hand-overs that never ended

Both were taken to need a better place than the notes, and a review advised a record of completion in the signed roster. Neither did.

### A finished hand-over was forgotten

The review read seed 9420571 as two old disks with a budget of one. Printing each note as it was read and written showed one old disk, and [a read error that overwrote the other hub's note](bugs/hand-over-waits-after-old-disks.md).

| Option | Outcome |
|---|---|
| The authority signs "done" into the roster | Reasoned, not built. It takes a second trip to an offline key after every change, and the stall stays until somebody makes it. If all present hubs do lose their disks, it is also wrong: the retired hubs then have the only shares, and the record would still say that they may go |
| `submit` keeps the `W` signed notes, and shows them again | Reasoned, not built. It needs no key, but is wrong in the same case |
| **A note is never replaced by one that knows less** | Chosen. `W` notes then outlast the fault budget, as the design meant. No format or message changes |

So a note lives and dies with the shares that it speaks of, and that is right. `hubsThatHaveAllLostTheirDisksAskForTheRetiredOnesWhichStillHaveTheFiles` gets a photo back that way.

### A file that a declared loss left short

Its holders said "not yet" for as long as a hub that might have one more share was down, although [nobody was about to stop any of them](bugs/hand-over-of-shares-never-ends.md).

| Option | Outcome |
|---|---|
| Finish without the file (ff829eeb) | Lost it at the next change, and was undone |
| Never allow for `f` with shares from before a forced change | No state, but a leftover of a broken upload holds up changes for ever after |
| Keep the hand-over open, and tell `submit` separately that retired hubs may go | Reasoned, not built. A second, ordinary change needs a second noted epoch in the signed report, and so a release level. And it is not safe: one restart of the holder lets the others finish |
| List the short files in the note | The list has no bound, and a holder that was down never makes it |
| **Each hub notes the last epoch in which its own lap found no such file** | Chosen. One number, which rises only on the hub's own evidence, so a lost note or a missed hand-over errs toward waiting |

The number follows the end of the old note, which 0.4.1 reads without it. The yes is an ordinary one, so hubs of 0.4.1 count it. A holder that still runs 0.4.1 waits as before.

`SilentHoldersTest.afterADeclaredLossOnlyTheChangeThatRetiresAHolderWaitsForAShortFile` draws such a file, up to three changes that must end, restarts, and then a change that retires a holder. With the hand-over's epoch put in place of the hub's own number,
7 of its 12 seeds lose the file. Its first two forms asked for more than can be had:

| Seeds that failed | Why | The test now |
|---|---|---|
| 34 of 60 waited | With `f + b` hubs emptied and one more down, an ordinary change waits for that one. Emptied hubs are cleared by `R` whole peers or by all, and neither was to be had | Forces those changes, as the manual says |
| 6 of 200 lost the file | All had `b = 1` and `k = 2`, and retired the holder that was down. The one running holder said "not yet", and was passed over, as a liar must be | Was weakened to retire that hub only if more than `b` holders run. That was wrong: it was [a loss](bugs/retired-holder-of-short-file-passed-over.md), and the test draws it again |

### Runs after both fixes

| Run | Result |
|---|---|
| At b7f8342f, `sim --attaching`, seeds 26000000 to 26000199 | None failed |
| The same with `--erasing --granting`, seeds 26001000 to 26001299, and 9300669 | None failed |
| At a73cbdd6, with the new flow control and all three options, seeds 26002000 to 26002199 | None failed |
| Twelve scripts on shares, hand-overs and retired hubs, on real processes | All were right. Their controls were not run |

The two bugs had each shown in one of some thousands of seeds, so these 700 say only that nothing common broke. Neither story was played on real processes, nor with a hub of 0.4.1.

## What the random tests then found

| Where | What | Fix |
|---|---|---|
| `ShareHandOverFaultsTest`, seed 111 | A hand-over never ended. Each offer of a share that a hub already had put off that hub's repairs of the file by 15 s, and a liar went on offering. 0.4.0 has this too | Only a share's arrival starts that wait (`aHubThatKeepsOfferingAShareDoesNotPutOffItsRepair`) |
| `sim --attaching`, seed 7001763 | After a forced change, one destroyed hub that stayed in the roster was waited for without end | `f` of those are passed over (`aForcedChangeDoesWithoutAHubThatStaysAndIsDownWithinTheBudget`) |
| `sim --attaching`, seed 7003291 | A cluster shrank to three hubs, of which one died. An old coding needed all three, and was not replaced by one that needed two | The sweep compares how many hubs each coding has to spare (`norOneThatACodingWithFewerColumnsCanFinish`) |
| `ShareHandOverFaultsTest`, seed 108 | A unit whose own hub garbled its messages saved 524 of 1,500 files in the hour that the test allowed | None. The unit does not leave a hub that makes progress, and no rate is promised. The test was wrong, and now allows that hour for each hundred files |

Those two were the only failures of `sim --attaching` in seeds 7000000 to 7004999, and no seed lost a file. Both pass with their fixes, and the others were not run again. That simulator counts shares and does not read them, has no limit on room, and
does not count them after a forced change or a fork. `ShareHandOverFaultsTest` reads files back and limits room, and ran seeds 1 to 140.

The tests were written with the fixes, so flaws were put back afterwards to see them fail. With only linked, retired hubs waited for, seeds 1 to 6 of `ShareHandOverFaultsTest` all fail.

## Runs after the fixes for cut links and deleted shares

| Run | Result |
|---|---|
| `sim --attaching`, seeds 12000000 to 12000499 | None failed. The aim was 5,000, but those took 24 minutes at low priority on a crowded machine |
| `SilentHoldersTest`, seeds 1 to 200 | None failed. That was before the fix for deleted shares |
| The 29 scripts of `saved` | All were right. Their controls were not run. Under heavy load, `carried-protected-photo-cannot-be-fetched` first gave no verdict, since its log was not given up. That was not traced |
| `ingest` of 12 photos, killed five times, and then run until the hubs' disks were full | It exited with 3 and counted the 3 that were lacking. With larger disks, the same command saved all |
| 30 shares deleted at a running hub, in a cluster with one hub of 0.4.0 | They were back in 2 s. At the hub of 0.4.0 that took 63 s |

## The last leads, on real processes

| Lead | Result |
|---|---|
| A status stops counting shares at `Q` | It counted 3, where saving needs 2 |
| A backup that root makes stays root's | All its files were the unit's owner's, who could use it once it was put back |
| Attachments among hubs of 0.3 | `append` refuses them, and says how to turn 0.4 on. Other records are saved |
| Hubs that lie about shares | Of six hubs, one corrupted what it sent and one was destroyed. All 97 files were saved and read back |
| An export of over 100,000 records in place of a hub | The sums of 105,000 were right |
| Three shares deleted at a stopped hub | It said so at its start, and got them back |

## Left over

- A liar that lists a leftover share which it lacks can make that file look worth rebuilding, and hold up the hand-over until it is stopped. That cannot be told from `f` emptied disks.
- After a forced `resolve-fork`, `submit` waits for a stopped hub of the other branch only if it had said that it has more to hand over. That is right, and forcing again ends it.
- After a declared loss, a change that retires a stopped hub waits if that hub could complete a file. Nothing tells such a file from a leftover.
- A note is cut down to the roster with which it is read. A hub whose damaged roster is cut back past a change would thus forget that hand-over, and learn it again from its peers. That is by the code, and was not run.
- With `k` = 1 and over 160 hubs, the coding of a file of 100 MiB passes the 4 MiB of a message. By the code, it is then never saved, and stays at its unit. That takes an `f` of half the hubs, and was not run.
- Lists show that a share is there, and not that it is sound. Rot that nobody has read counts against `f`.
