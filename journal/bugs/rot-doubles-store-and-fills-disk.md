# Two flipped bits make a hub fetch its store again without freeing it

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** With one bit in an early table and one in `checkpoint`, a half-full hub filled its disk and
stayed lost.

**Cause.** A lost table strands every later run of its logs, and nothing gave their space back.

**Fix.** `Compaction` writes each such file again with only what the replay applied, if the stranded bytes are
more than a quarter of the free space. No format changes. See [bad sectors](../bad-sectors.md).

**Test.** `CompactionTest`, which also cuts the power at each call. The script
`rot-doubles-store-and-fills-disk` now exits with 0.

**Cost.** Such a start replays twice. The hub is still lost until it has fetched the records again. A file is
left as it is if the part to keep does not fit in the free space. Runs that waited beyond a gap in a rewritten
part are fetched again.
