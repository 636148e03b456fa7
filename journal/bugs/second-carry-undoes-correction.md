# A second carry undid a correction

Status: fixed

**Found by** a tester, with the script `second-carry-undoes-correction`.

**How it showed.** A carried waybill was corrected from 500 to 50 and carried again. The sum was 550, with no doubt.

**Cause.** The correction listed the first copy, which counted as a link only while it stood.

**Fix.** In version 2, any copy that is not denied is a link.

**Test.** `copies.txt`.

**Cost.** The two versions of a query give different values here.
