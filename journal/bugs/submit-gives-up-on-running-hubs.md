# `roster submit` gave up on a hand-over that running hubs were still at

Status: fixed

**Found by** `MarkedNamesTest`, once, in CI on d30c6150 at a load of about 200. `submit --wait 60s` of a `replace-hub` exited with 3, and was waiting for h1, the hub that it had asked.

**A wrong guess.** That h1, which had an old disk, had been stuck for a minute because of the work on speed. The command never waited that long.

**Cause.** Whenever hubs joined or left, it gave up 5 s after publishing, whatever `--wait` said, in case the new hubs were to be started later. [An earlier fix](submit-exits-0-before-the-hand-over.md) had lifted that only for changes that keep the hubs.
At such a load, eight ordinary runs of this hand-over took 2.3 to 3.8 s, so little was to spare.

**What is only inferred.** The failed run's logs were deleted, and no later run ended with h1 alone awaited. So we did not see that h1 would have finished.
Looping the test did find [a real stall of 66 s](retired-hub-cannot-fetch-its-retirement.md), in one run of nine, but there the retired hub was the one awaited.

| Option | Outcome |
|---|---|
| Always wait for all of `--wait` | Reasoned. Whoever starts the new hubs after submitting would wait 30 s for nothing |
| **Give up early only if every awaited hub is a present one that is out of reach** | Chosen |

**Cost.** A hand-over that is held up by a full disk or a stopped retired hub now uses up `--wait` before the command says so. A new hub that runs, but has no link after 5 s, still looks like one that has yet to start.

**Test.** `SlowHandOverTest` keeps the new hubs' disks full for 7 s, and fails without the fix. Two calls in `AttachmentsTest.sharesOutliveTheReplacementOfEveryHub` relied on the early end, and now give a short `--wait`.
