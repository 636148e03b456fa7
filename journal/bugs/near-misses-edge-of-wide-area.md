# `--near` missed the edge of a wide area

Status: fixed

**Found by** a tester, with the script `near-misses-edge-of-wide-area`.

**How it showed.** A flood zone 110 m away was not within 1 km.

**Cause.** The inside of a polygon was flat, and its edges were great circles.

**Fix.** An edge is halved on the flat map until each piece is out of reach or 600 m short. Cutting it into equal pieces would cost thousands for each long edge. One that spans over 180 degrees still crosses the date line.

**Test.** `CircleTest.aRoadOrAnAreaIsNearIfAnyPartOfItIs`.

**Cost.** None measured.
