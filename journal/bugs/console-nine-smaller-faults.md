# Nine smaller faults of the console, and one of `verify`

**Found by** a review of 0.4.1 in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| **Download proof** gave a file with no answer | It asked `/v1/prove`. The fix before had only said so in a note | The button is under the results, and saves their answer. It refuses one of several pages |
| The map called a log of six entries, three with no place, 1 and 1. A contested key could be both on and off it | It counted keys, and counted those with and without a place apart | A row is a value or an entry, and it is off the map only if none of its reports has a place |
| A typed time dropped matching reports | The hub read it as UTC, and rows show local time | The page adds the browser's offset in the field, so a shared link means one instant |
| Log entries and decisions ended in "undefined" | An entry has a state but no op | The op is shown where there is one |
| A saved photo went on saying "Not saved" | Only a photo that had not arrived was asked about again | Both are |
| Counts broke words into letters on a phone | Cells could break anywhere, so the table squeezed them first | A name breaks only past 40% of the screen's width, and the table scrolls |
| Sealed reports were said to disagree | The words went by `contested`, which any two ciphertexts are | With clear fields alike, they "cannot be compared" |
| A cancelled decision never said so | It was only marked as superseded | The page reads the cancellations of the same refs. With a token that may not, it still says "superseded" |
| The map of an empty kind gave an error, and stayed so | A table of an unknown kind is a 400, and the page gave up on any 400 | An empty list needs no table, and only a 403 ends a search. So counts and filters recover too |
| `verify` printed "Complete at root" under "PROVISIONAL" | The line had one heading for every label | It is headed "Copy" for a provisional proof |

**A wrong first fix.** The download was refused if the list on the page had a second page. But decisions are downloaded with their blobs, and a list that fits without them may not fit with them. The page now asks
about the very query that it saves.

**Tests.** One for each, in `hub/src/test/console`.
