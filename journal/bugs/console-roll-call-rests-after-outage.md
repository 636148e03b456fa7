# After an outage, the console shows an old roll call for five minutes

Status: fixed

**Found by** a review of the fix for [thin links](console-dead-on-thin-link.md), as a lead.

**How it showed.** In a browser, one request for the roll call was held for 90 s. The hub then answered everything at once, but the page did not ask again
in the 40 s that we waited. Its totals of heard and silent units gave no sign of their age.

**Cause.** The page rests four times as long as a roll call took, up to five minutes, to spare a thin link. It took one slow read for a thin link.

**Fix.** The rest goes by the quicker of the last two reads. A roll call that is over 30 s old says so, since on a thin link the long rest is still needed.

**Cost.** On a thin link, the first two roll calls come only 5 s apart.

**Test.** "an old roll call says its age, and one that was held up is soon asked for again" in `console.test.mjs`. Without the fix and its checks of the age, it timed out.
