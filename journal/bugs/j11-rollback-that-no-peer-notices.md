# A rollback that no peer notices counts as a liar

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

Fixed where only `data/` goes back. Proved impossible where the hub's whole folder does.

**Found by** the project's own guarantees.

**How it shows.** Three hubs, no liar allowed. h2 is down while h0 and h1 save a record. h1 then goes down, h0's disk is
put back from before, with no `--restored`, and h2 starts. On processes, h2 was `complete` with a total of 1 of 11.

**The part that is fixed.** `data/` is what is big, has a volume of its own, and is put back alone. So a hub now keeps the number of its last durable write
beside it, in `last-write`, and is lost if it opens a store that ends sooner. The same run on processes now gives no answer until h1 returns, and then 11.
The file is written after each commit, before anything is signed, and is never synced. So it is never too high, and a power cut can leave it
as much too low as the kernel had yet to write. The first version [let the number fall](empty-start-erases-last-write.md).

| Option | Why not |
|---|---|
| Move `synced` out of `data/` | Exact, but each commit would wait for a second disk, and a fault in that would stop the hub |
| Count starts only | A snapshot that is taken while the hub runs has the same count |
| Compare inodes or file times | They come back with a snapshot, and change with an honest move |

**Why the rest cannot be fixed.** Let the whole folder go back. Take a second history, in which h0 and h1 both went down at the moment of the copy, and nothing
was saved. In both, h0 and h2 start from the same bytes and get the same messages, so they act alike. In the second they must prove, since only `f` hubs are down.
So they prove in the first. Only state that cannot be copied could tell the two apart, and a counter in hardware is not on every machine.

**Confirmations and other clocks do not help.** The stale frontier is one that h2 really holds, so it would confirm every answer at it. A hardware clock or a reader's says how long
the hub was off, which is the same in both histories. The limit is in `docs/reference/limits.md`.

Any peer that saw the later disk exposes it, and so does `--restored`. With the default budget, one such hub is borne as the liar.

**Tests.** `RestoredHubTest.oldDataIsNoticedThoughNoPeerSawWhatCameAfterIt` failed without the fix.
`KnownLimitsTest.anOldDiskThatMeetsOnlyHubsThatMissedItsLaterLifeProvesNothing` is expected to fail.
