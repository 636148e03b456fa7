# A record of 1 MB never crosses uplinks of 1 Mbit/s

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** The record was never saved, nor any after it.

**Cause.** Its chunks were dropped 5 s after the first had come. Mending that passed the script, but the
simulator then saved only 1 of 11 such records, for three more causes. A relay dropped chunks once its uplink
had half a second queued. The origin forgot a chunk 4 s after queueing it, so it never gave it to another relay.
And a full path dropped chunks that had waited 3 s. One lost chunk wastes the whole message.

**Fix.** An unfinished message is kept for 60 s after its last chunk. Chunks of a message over 280 kB are not
dropped for waiting, relays queue up to 2 MiB of them, and the origin watches each until 4 s after the relay has
it. It does not push again while the first push is leaving. If pushes still stall, the records go to one peer at
a time as bulk, which is never dropped, and the others pull from there. Listing a stuck tail so that it can be
pulled was tried first. `ListingTest` refused it, rightly: a hub that cannot pass records on would stop being a
witness.

**Test.** `DamagedLinksTest.theLargestRecordCrossesThinLinks`. With thin uplinks 0 of 11 were saved before, and
all after, in a median of 33 s. With thin downlinks the median is 45 to 49 s, where the two hops need 16 s, as
hubs also pull what is still being pushed to them. The test's bound was first guessed at 40 s, and then set at
60. The script exits with 0.

**Cost.** A slow peer may be sent up to 8 MiB of large records that it has since pulled.
