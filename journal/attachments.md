# Attachments

A photo was a blob in a record. It could have 1 MiB, every hub stored it whole, and a log has no holes, so ten of 300 kB held up a
closure for 110 s at 256 kbit/s. [The manual](../docs/guide/2-records.md#attach-a-photo) has what was built. The options below that were not chosen were rejected on paper.

## Who vouches for the coding

We have hashes and no polynomial commitments, so a share cannot show that the whole is rightly coded.

| Option | Outcome |
|---|---|
| The unit codes, and the record holds the commitment | No hub but its own reads the whole file. But a unit and one hub could get receipts for shares that rebuild nothing, and an offline unit would have to know `k` |
| The unit sends each hub its share | Three times the bytes on the thinnest link |
| Keepers find a wrong coding when they first rebuild | `saved` would be false until then |
| **`b + 1` hubs read the whole file and sign its coding** | Chosen. It is the rule for stripes of records. It adds `b/N` of each file to the mean downlink |

## Decisions

- **Hubs pull their columns.** One request, "send column `c` of stripe `s`", serves the first spreading, the check of a coding, a read, a repair and a hand-over. The receiver sets the pace, so no link's queue can overflow.
- **A file is kept apart for each kind.** By hash alone, a unit could name a casualty's photo in a road report, and every road token would read it. Now the bytes must be sent for that kind. A coding also names one record, and its signers check that record, which is what grants and erasure will need. They will also need to know of *every* record that names a file, and nothing indexes that yet.
- **`k` is not always `N/3`.** With 60 hubs and `f` = 24 that would need 45 receipts from 35 working hubs. So `k` is also at most `N - 2f - 2b`, and a cluster with a large budget stores more.
- **Columns belong to slots,** so replacing a hub moves one share. Slots alone fail when a cluster shrinks below `Q`, or raises `f`. A holder then rebuilds the file and spreads it as if a unit had sent it, which took about 25 lines. The alternative was for the tools to refuse such changes.
- **Receipts are not stored.** 39 of them are 2.5 kB, a sixth of the share of a 300 kB photo, and say only what was once true. A reader's hub asks afresh. Each receipt signs the asker's nonce, so a lying hub cannot collect them over weeks.
- **Repair is found by comparing pages of 64 names** with all hubs. An index in memory would take about 1 GB at ten million photos, and asking about each file 60 messages a file. The price is a slow lap: at 60 hubs a page every 12 s from each, so a gap of a few files among ten million takes about 9 hours to find. A page that finds work is followed at once by the next.
- **Reports with different photos are not contested.** Treating them like blobs was simpler, but two workers who both say "closed" never take the same picture.
- **The unit writes a note before the record.** Finding unsent files from the outbox fails, since saved records are trimmed.
- **The unit's HTTP API takes no paths.** An app with only the token could otherwise attach the unit's key, and fetch it from a hub.
- **An export's files are plain files beside it.** The format of exports stays as it is, a broken export resumes, and people can open the photos with no cluster. The risk is that the folder is left behind, so `ingest` then exits with 3.

## Figures

In the timed simulator, which has the real transport and state machines, but gives coding no CPU time. Links are those of `scenarios/photos.json`, with 1,000 records a second and photos as
about 70% of the bytes. Each pair differs only in `attach`.

| Hubs, seed | Saved, p99, without and with photos | Report to proof, p99 | A photo saved, p50 |
|---|---|---|---|
| 60, 39 | 200, 226 ms (1.13 times) | 199, 214 ms | 1.9 s |
| 12, 1 | 193, 225 (1.17) | 193, 207 | 2.3 s |
| 12, 2 | 192, 228 (1.19) | 191, 217 | 2.0 s |
| 12, 3 | 192, 231 (1.20) | 194, 224 | 2.1 s |

Real hubs were run only on a machine with a load average near 200. Two pairs at 12 hubs gave 6.8 and 14.5 s, and 3.1 and 4.5 s. So when cores are short, photos do cost more than
1.25 times. Nothing was run at 20,000 records a second.

| One unit at 256 kbit/s, with photos of 300 kB waiting | Records saved: median, p99, worst |
|---|---|
| Simulated, about 120 records and 27 photos, three seeds | 386, 1,283, 1,350 ms; 368, 1,216, 2,054; 396, 1,818, 2,032 |
| Four real hubs, about 240 records, up to 53 photos waiting | 474, 1,409, 1,565 |

So the worst record just misses 2 s in two seeds. I think that the transport overfills the link's queue when it probes for more rate, and the record is among what is lost. I did not confirm that.

At 60 hubs a 3 MB photo takes 150 to 158 kB of each disk, which is a nineteenth or less. Of 54.6 MB of photos, the median hub received a seventeenth from its peers, and the mean hub a sixteenth,
since one hub checks each coding. With what units sent, the mean is a twelfth. The unit's hub sends four times the file.

A file of 100 MiB at six real hubs, with `k` = 2, cost its hub 7.7 s of CPU on that thread, the checking hub 4.4 and each other 2.6. No hub passed 550 MB.

## What went wrong

- **Repair raced the first spreading.** A hub that had its share saw that others lacked theirs, and rebuilt the file for them. 29 of 60 hubs received more than a share, where one should. A share is now left alone for 15 s.
- **Eight uploads each had a window.** On a thin link the first photo was saved after 50 s, where it needs 10. They now share one.
- **A unit's circuit took only one traffic class,** so the hub refused the first part. The test with links in memory could not see that.
- **A hub's view of who is in reach lags,** so an ingest just after a start failed. The node now follows the links' own events.
- **`carry` opens a unit with a second, empty outbox,** beside which every note looks like that of an append that never happened. I found this by reading, before it lost anything.
- **A hub signed for a share whose body had rotted,** so a good copy that was attached again was deleted unsent. Receipts for an upload now follow a check of every column. Those for a reader do not, so `sample` is the stronger test.
- **Three procedures of the manual lost files,** as [a review found](bugs/attachments-lost-by-the-manual.md).

`ShareFaultsTest` passed seeds 1 to 12 and 100 to 400 with no change to the rules. It has power cuts, emptied disks, changes of hubs and a hub that drops or garbles what it sends. It has no partitions. Forks of the roster [had a bug](bugs/attachment-of-an-abandoned-branch.md), and now have a test of their own.
