# An override waits about a minute for frozen hubs

Status: open

**Found by** [a trial as an ordinary user](../trial-of-installing-keys-and-the-desk.md#a-second-trial), where the desk took 51 s to preview an override and 43 s to record it.

**How it shows.** All hubs accept connections and say nothing. The verdict is right, and late. With five hubs stopped by a signal, `decide --override --dry-run` took 63 s with a cluster token, and 54 s with one hub's folder. That is one run each, on four busy cores.

**Cause.** Three waits follow each other. Stack dumps every 3 s show where the first ends, and the constants give the split of the other two. The desk was not measured again.

| Wait | Seconds | Why |
|---|---|---|
| The unit dials hubs, for the end of its log and for its roster | 15 to 18 | A restored unit must not fork |
| `HubRace` asks each hub only when the last has been silent for 2 s or more | 9.5 | On a thin link, requests to several hubs would crowd each other out |
| The last hub's timeout | 37 | 30 s of silence, beyond the 5 s for a fresh proof and the 2 s for its confirmation |

**The fix, not made.** The largest wait cannot be cut, since a frozen hub looks like a slow one that knows of a closure. One deadline for all hubs would give the last less time than it has now. So would a short wait for hubs that were silent during the preview.
Asking the other hubs together, once two are silent, would save 5 s, and send up to four more answers down a link that was only congested. The read needs the end of the unit's log, so only a probe could run beside the first wait, and its silence would have to stand for the read's.
Both together would still leave about 40 s. `decide --override` without `--hub` skips the last two waits, and hears of no closure that only a hub has.

**Test.** `HubRaceTest.silentHubsAreAwaitedSideBySide`, expected to fail, counts the waits of the second row. The first row has no test.
