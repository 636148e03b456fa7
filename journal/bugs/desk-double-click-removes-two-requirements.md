# A double click on Remove deleted two requirements

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** With R1, R9 and a closed R2, a double click on R9's button gave "Would go".

**Cause.** The next row moved under the pointer. The page dropped second clicks, but not on buttons that look like links.

**Fix.** It drops them on every button, and on the boxes that waive a false requirement, which can move under the pointer too.

**Cost.** Two quick clicks on Add give one row.

**Test.** `desk.test.mjs`: "a double click removes one requirement, and waives nothing".
