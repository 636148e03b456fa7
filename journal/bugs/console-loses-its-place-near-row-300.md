# A refresh moved the console's list near its 300th row

Status: fixed

**Found by** [a trial of the importer's dates and of overrides](../trial-of-dates-and-overrides.md), in Chromium.

**How it showed.** With row 290 in view, 20 new keys above it moved the view by five rows, and by seven on a phone.

**Cause.** Only rows from the 300th on remembered their heights. Those that were pushed past it shrank to the estimate, and grew again once the place had been put back.

**Fix.** Every row remembers its height.

**Test.** `console.test.mjs`: "so does one that pushes the rows in view".
