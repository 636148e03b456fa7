# What the console may call complete

## The problem

The console wrote a search's label once, as text. "Copy complete, checked 3 s ago" then stayed on the screen after the road had closed, after the hub had turned provisional, and after it had died. The hub's own label above it was right, but on a phone it had scrolled away. Searches used the shared proof, so they could also lack a report saved a moment before.

The only browser tests dumped the page once, 1.5 s after loading, and were skipped where Chromium was missing, which included CI. They could not see time.

## The rule

No label is stored. The page stores what the hub said and when it was asked, and `label.js` works the label out twice a second. A result is complete only if every page of it was, its last refresh worked, the hub is complete now, and it is younger than `max_age`.

Age counts from the moment of asking, and not from the reply, so a reply that sat in a slow link is not taken for young. A fresh read holds all that was saved before it was asked for, so this bound is exact. It is the larger of wall and steady time: the steady clock stops while a phone sleeps.

## Options

| Option | Verdict |
|---|---|
| Age the label, and leave refreshing to the user | Honest, but a closed road reads "open, complete" for up to 30 s. Not built. |
| Refresh when the state root changes | At 20,000 records a second it always has. Not built. |
| Follow a stream of changes | A second way to build the same list, which needs its own ageing for a stream that stalls. Not built. |
| Read again, with a pause for each page | Chosen. A long list costs the hub no more each second than a short one. |

"More" is gone. At 50 rows a click, 2,950 rows took 59 clicks, and a cursor's proof aged past `max_age` while a person clicked. Three pages of 1,000, fetched at once, do not. A log is stored in order of unit and not of time, so "newest first" needs all its pages too. Past ten pages the console cannot know the newest, and says so.

Rows that have not changed are left in the page. Redrawing them would close every fold at each refresh.

## Doubts

The hub finds all look-alike keys and hidden reports only for one whole key, and the console searches by prefix. So it also asks, at the same proof, for the typed key and for each of up to ten results. Doing so for a list of thousands would be thousands of queries at each refresh; such a list says to open the key instead.

## Direction of text

Values were JSON in a left-to-right element, so Arabic on both sides of a Latin road name changed places. `dir="auto"` goes by the first letter, and would leave "R12 مغلق بسبب الفيضان" wrong. Each text now takes the direction of most of its words. The test measures where the words land on the screen.

## A proof's label

A proof file is binary, and the hub labels it as it serves it. The console asks for a fresh proof as JSON, fetches the file by its hash, and asks for the label once more. Parsing the file would have made a third reader of the format.

## Tests

Playwright drives Debian's Chromium against three real hubs. Hubs are killed for real, and hours pass by moving the page's clock. Against the console of 5585499, 15 of the first 17 tests failed; the two that passed were the download of a complete proof and sampling.

## Filters, counts and the map

The map is Leaflet, from its WebJar. It needs no WebGL or workers, so the page's content policy stays as it was, and it is loaded only when someone asks for a map. Leaflet takes strings as HTML, so popups are given
elements, and its own line of credit is off.

The page does not decide where a row is. It asks the hub for the same question as GeoJSON, at the list's own proof, so the map, `--near` and QGIS agree. A list that is cut short gets no map, since a map with
missing closures looks like open roads. A count that rests on a contested row is not green, because its figure hides which side won.

Tiles are fetched with the token and shown as blobs. Serving them to anyone would have been simpler, but an operator's own imagery may be sensitive.

With 15,000 units enrolled and silent, on three real hubs, the roll call showed in 1.5 s and no task took over 100 ms. But the status, which the page asks for each second, named every silent unit: 126 kB, or
36 kB compressed, which is more than a 256 kbit/s link carries. The page never used those names, and now asks for a status without them. The roll call is 93 kB compressed, where it was 1.7 MB.
