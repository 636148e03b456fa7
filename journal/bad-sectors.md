# Bad sectors, outages and stranded space

The store knew one kind of damage: bytes that read and fail their checksum. Tests on ext4 over a device with
failing sectors showed three things that it got wrong. A sector that cannot be read cannot be written in part.
A read error may pass. And what a replay skips keeps its space.

## Writing over a bad sector

| Option | Why not |
|---|---|
| Keep good copies elsewhere, with a table of moved records | A new format, and space on a disk that may be full |
| Copy the segment to a new file | Up to 256 MB of room, under running readers |
| Zero each sector that the scrubber cannot read | Destroys bytes that a passing error would have given back |
| **Zero it only when a write fails there** | Chosen. By then a good copy of something in it is in hand |

None of the first three was built.

## A bad sector or an outage

The store has no clock, and a count of attempts is over in microseconds. So it looks at extent: 32 sectors
spread over the segments, read past the cache. If most fail, and at least four, it is an outage, and nothing is
given up. Otherwise the read is tried once more, since an outage may just have ended.

My first rule let the `reserve` file speak for a store too small to sample. In one of 400 simulated runs a hub
started during an outage and came back without synced records. The rule now also counts it an outage if no
file at all can be read.

## Stranded space

| Option | Why not |
|---|---|
| Write a rotten table again from the tree | Its seals and notes are kept nowhere else |
| Two checkpoints | Mends the case in the script, and not a rotten `tree` page with a rotten table |
| Join the stranded runs to the fetched gap | Addresses must rise along a log; the scrubber searches by them |
| Cut the store at the first lost table | Throws away intact logs and the newest notes |
| Punch holes | Frees nothing where batches are smaller than a page |
| **Write the file again without them** | Chosen |

The rewritten part is a new segment that begins at the first skipped batch, so one rename puts it in place and
the part before is never copied. It is shorter than its addresses, and a hole already means doubt. So the
evidence of the loss outlives the bytes, with no new format.

My first version moved a rotten record as zeros under a fresh batch checksum, so no scrub would have looked at
it. `CompactionTest.aRottenRecordThatIsMovedIsStillDamage` caught that.
