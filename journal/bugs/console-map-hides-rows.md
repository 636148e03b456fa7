# The console's map hid rows and miscounted them

**Found by** a tester, in Chromium.

**How it showed.** Of a closed and an open road on one spot, only the open one could be opened, and a polygon hid the points in it. A popup showed a sealed report as whole. The note counted reports and called them rows.

**Cause.** Leaflet gives a click to the topmost shape. Popups ignored the row's warning. The note counted features.

**Fix.** A click opens every row under it, a popup says when only clear fields are shown, and the note counts rows.

**Test.** `questions.test.mjs`: "a click on the map opens every row at that spot", and the test of sealed reports in `sealing.test.mjs`. "the map says what it leaves out" had asserted the wrong counts of 4, 2 and 2, and now asserts 3, 1 and 1.

**Cost.** It calls Leaflet's `_containsPoint`, which is not public.
