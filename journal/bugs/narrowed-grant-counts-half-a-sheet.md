# Half of a sheet counted after a grant was narrowed

Status: fixed

**Found by** a tester, with the script `narrowed-grant-counts-half-a-sheet`.

**How it showed.** A new version was allowed and one of its rows denied. That key fell from 500 to 0, with no doubt.

**Cause.** A sheet record is judged by its own key alone.

**Fix.** The denied row is `partly_denied`, if the version has displaced a standing row on that key. Doubting every denied row would let a limited unit block any key.

**Test.** `grants.txt`.

**Cost.** One more count ends the doubt.
