# Eight GeoJSON readers ended a hub

**Found by** a tester's script, `nested-values-as-table-kill-hub`.

**How it showed.** Four values of 1 MB, of deeply nested arrays, were read as GeoJSON over a slow link. The hub ran out of memory.

**Cause.** Each table parsed its rows into trees outside any ration, and held each tree while its reader took the row.

**Fix.** `RowRation` bounds the bytes of the large rows that all tables hold as trees. A page stays text until it has room. The ration of `Answerer` was not used, since a slow reader would then hold up every query.

**Test.** `RowRationTest` tests the ration. Only the script runs a hub out of memory.

**Cost.** Tables with rows of megabytes take turns, and one that waits 30 s gets 503, or breaks off if it has begun.
