# A trial of key files, desk tokens, samples and backups

Six fixes were read and then tried on separate processes, beside 0.5.0: 6020d61e, cd773d6a, 89076773, 916b0a4b, 6157379b and 7fa36683. No saved record was lost.

| Find | Status |
|---|---|
| [An expired token still confirmed a guess](bugs/expired-token-still-confirms-guess.md) | Fixed |
| [An interrupted `join` spent the key file](bugs/interrupted-join-spends-the-hubkey.md) | Fixed |
| [Restored hubs refuse the device that they wait for](bugs/restored-hubs-wait-for-the-device-they-refuse.md) | Fixed for a device that has a link |
| [A photo on its way fails `sample`](bugs/photo-on-its-way-fails-sample.md) | Fixed within the fault budget |

## What held

- `join` from a read-only stick warns and makes a new hub. A second `join` on the same folder changes nothing.
- With one hub of 0.5.0 among three, exports and ingests work in both directions, and with an auditor's token. 0.5.0 verifies an export that has the new list.
- With its hub killed, a desk gives one answer to a true and a false guess, and passes its own open road.
- A report, a list and two no-gos that 0.5.0 queued were sealed late. The hub that was searched had no name in the clear, and the list was not imported twice.

## What the fixes cost

- A desk whose hub runs 0.5.0 needs `--despite` for its own open road once that hub is down.
- An export now has a folder beside it with no attachment, so `verify backups/*` exited with 2. A folder that is named with its export is now passed over.
- `verify` calls an export valid though its list of devices is damaged. Only `ingest` warns, and it exits with 0.
- `sample` of 400,000 records with no attachment, eight calls of one run each, on busy cores:

| Median (range), in seconds | 0.5.0 | Now |
|---|---|---|
| Plain | 0.62 (0.22 to 3.0) | 0.52 (0.45 to 3.8) |
| After a forced change | 0.21 (0.13 to 1.0) | 1.0 (0.47 to 3.8) |

## The tests

The four cases of `DeskTokensTest` cover more than the deleted case of `OverrideTest`, whose caller had the unit's folder anyway. But they looked only for the words "may not read". They never compared the true guess with the false one, and an error would have passed for the open road. They now do both. No test shows that `muster unit` itself starts to ask its hub.

`ChangesBehindNatTest.theLastWorkingPublicHubIsNeitherRetiredNorHidden` failed once on busy cores, since h2 still listed the stopped h1. It had waited for any four hubs in reach, and now waits for the right four. That h1 stood in for a hub not yet heard is inferred from the code.

## Leads that were not followed

- After one forced change, every later `sample` makes the long search, which in a large store with few attachments should take its full 5 s. With no forced change, the short search may miss a lost file.
- No decision with later records, or in parts, was made on real processes. So the new signature of 916b0a4b and the limit of 6157379b were only read.
- That limit leaves out the opened reports and the decision's own value, which can still push a queued report into parts.
- The list of devices has no checksum, so a flipped bit should drop a claim in silence. One that cannot be read should stop the whole `ingest`.
