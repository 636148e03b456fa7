# The console proved a later answer than the one on its page

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** Under writes, a page with 3 rows gave a file with 6, and said "It holds this answer". Files also lacked doubts that the page showed.

**Cause.** **Download proof** made a new proof and asked the question again. The doubts came from a second request, which no file had.

**Fix.** It asks at the proof that the page's answer cites, and the hub signs each key's doubts into the file. The note gives the time, and says when the page has changed since. Holding the page still meanwhile was rejected, since that would hide a closure.

**Cost.** A list with over 100 doubts is refused, where its file would lack some. If the page's proof has aged past the maximum by the click, the file is provisional.

**Test.** `console.test.mjs`: "a proof is of the answer on the page". `decisions.test.mjs`: "a proof has the doubts of the page".
