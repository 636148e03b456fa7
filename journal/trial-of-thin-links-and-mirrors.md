# A trial of the fixes for poor links, confirmations and late seals

It ran real processes for half an hour, on four cores of a very busy machine. So small differences of time mean nothing.

## Found

| Find | Measured | In 0.5.0 |
|---|---|---|
| One mirror at a hub with a thin uplink stops its saves | With 8,000 keys, a note waited over 170 s at 128 kbit/s, and 39 s at 512. With no mirror it took 0.3 s | Yes |
| A hub that catches up on a thin link holds up new photos at wide hubs | The worst waits of five runs with three hubs were 6 to 29 s, for a photo that takes 0.7 s. A run with four hubs and shorter pauses did not show it | No |
| A queued erasable record of 560 kB is never sealed if the seal leaves its large field clear | It and the next record stayed queued, in two runs. `export` and `carry` failed too | Not run |

## What held

- **Faults.** Four runs of 130 s had six hubs and two units. Two mixed 0.5.0 with this build. Hubs were killed, paused, cut off, hung up on and thinned, 70 times in all. All 310 files and 126 records with blobs, of up to 2.5 MB and 900 kB, were saved within 18 s of the end. Every hub then had every share. With one hub killed, two others gave every file with the right hash, and five listed the right number of records.
- **Fast links.** Seven hubs of each release ran side by side. The table has the seconds to save.

| | 0.5.0 | This build |
|---|---|---|
| 100 files of 100 kB, twice | 13.7, 11.0 | 14.4, 10.7 |
| 20 MB, twice | 12.2, 5.7 | 7.8, 3.5 |
| 2 MB after 40 s of rest, twice | 0.4, 1.4 | 0.5, 0.5 |
| Four of 500 kB, at 4 Mbit/s | 20.8 | 20.8 |
| 500 kB at 4 Mbit/s after a hub was killed, twice | 4.2, 4.1 | 4.2, 4.0 |

  For the small files, the hubs used about a fifth more CPU.
- **Audits.** Two random histories had about 200 overrides and 750 additions each, with alike names, retries, early dates, a restored unit and a revocation. The second also had counts and corrections. In six comparisons, `audit --json` gave the same findings as the build before the change.
- **Late seals.** Five other queued records of 560 kB to 1 MiB were saved, as were the records behind them. No hidden text was on the disk of the hub that was searched.

## `AuditCostTest`

Its factor of 4 is the same, but its history grew from 500 deliveries to 1,000, which raises the baseline and so the bound. At 500, the journal's figures give a factor of 3.9. So it allows more fixed cost for each override than it did. It still catches a merge for each override, and has two more cases. It measures one override first, with no warm-up, so in a cold JVM the loading of classes raises the bound further. This was read, not run.

## Leads left

- A line of mirrors that takes over ten minutes may begin each just before its unit gives up.
- A peer that takes over a second to decline may always count as at work, so that a mirror waits ten minutes.
- A file that is still being spread may get the new 404, which says to ingest an export.
- A decision with `!=` on a report whose value became an attachment sees an empty value.
- Not tried: the late sealing of decisions, mirrors whose peers run 0.5.0, long round trips, and more than seven hubs.
