# The console's tests raced a real clock

**Found by** CI, where "a list that is cut short is not green" waited two minutes for its label.

**Cause.** The page calls an answer out of date once it is older than `max_age`, which is 8 s in these tests. It gives up on a status after 5 s, and then dims the list, which lays out every row again.
On a busy machine, laying out 10,000 rows took longer than either, so the page never again held a young answer and a young status together.
Chromium's CPU throttle reproduced it. At a quarter of full speed the label came and went. At an eighth it was never seen in 100 s, of which 53 went on layout.

Every label that the page showed was true, so the fault was the test's. Any of the console's tests could have failed in this way.

| Option | Result |
|---|---|
| Skip the layout of rows that are out of view, with `content-visibility` | Tried and dropped. Layout fell from 53 s to 9, but the label still showed in only 3 of 20 looks |
| A longer `max_age` | Not tried. The page's own 5 s would remain, and the tests of a cut-off hub would wait longer |
| The test moves the page's clock, a step at a time, whenever the page is idle | Chosen. Drawing takes none of the page's time, and the test passes at an eighth of full speed |

**Others of the kind.** The tests were then read, and run while their processes were paused at random for up to 9 s.

- One test queued a record "with no link" by pausing the hubs. In one run they had the record all the same, most likely from a datagram that waited in a socket. It now queues before any hub has started.
- Downloading a proof and sampling each ask once, and stalled hubs rightly give a cautious answer. Those tests now click again, as the page tells a user to.
- The test of a sleeping page could stop the page's requests before the first roll call had come. It now waits for that.

No assertion was dropped. **Cost.** None.
