# The console hid reports, lost the reader's place, and was green on a slip

Status: fixed

**Found by** the review of 0.3, by using the console as a dispatcher would.

| How it showed | Cause | Fix |
|---|---|---|
| A search for the closed R12 showed only R120 to R129, all open | The list kept the last search's scroll position | A search starts at the top |
| "Contested keys" left out the only "closed" | That query gives two reports for each key | Up to ten keys are read whole, at the same proof. A longer list says so on each row |
| "Last heard: never" after a restart, also in `status` | The times are kept in memory | It says "not since this hub started". Keeping them on disk would cost a write for each heartbeat |
| A new entry threw the reader of a log to the top | The row was removed and drawn again | The first report in view keeps its place |
| On a phone the list jumped each second | "under 1 s" wraps where "2 s" does not | A line with an age keeps the room of its widest form |
| "Open a key" stayed once it was open | Every search was by prefix | A key's link asks for the whole key |
| `Depot-3/` or `roads` gave a green "Nothing found" | A true answer, to the wrong question | It is amber, with near spellings from the kinds and from four short pages of keys |
| `5` and `"5"` were drawn alike, and the field that differs was folded away | Texts had no quotes | A text that could pass for something else is quoted, and long values get a line for each field that differs |
| A warning of a provisional proof outlived the recovery; no way to sign out | Not built | Built |

Numbers past 2^53 had been turned into plain texts, so quoting texts would have quoted big sums. They now carry a mark that is random for each page.

**Test.** Nine new cases in `console.test.mjs`. Each fails against 0.3. One old case now expects "not since this hub started" where it had "never", and the
test cluster has a fifth unit, so the roll call counts five. The case that every search is fresh once caught a read that follows a search and names its proof. It now
waits for the search itself.
