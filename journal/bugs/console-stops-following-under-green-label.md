# A row that could not be drawn stopped a search under a green label

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** An empty `GeometryCollection` counted as placed. As the only row, it stopped the search from refreshing. A line across 180 degrees went around the world.

**Cause.** Fitting the map to no place threw, and any fault in drawing ended the loop that reads.

**Fix.** A fault in drawing marks the answer OUT OF DATE, and the loop goes on. A geometry with no position is not on the map. Lines take the short way.

**Cost.** A line that is meant to span over 180 degrees in one step is drawn the other way round, unless it runs from edge to edge.

**Test.** Three cases in `questions.test.mjs`.
