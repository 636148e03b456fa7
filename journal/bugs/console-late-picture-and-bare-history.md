# The console missed a late picture, and its history had no ops

**Found by** a tester, in Chromium.

**How it showed.** A picture that had arrived still said that it had not. In a history, a count looked like a delivery.

**Cause.** A row is drawn again only when its report changes. No record showed its op or name.

**Fix.** The console asks after a missing file every 5 s. Records show their op and name.

**Test.** `sealing.test.mjs`: "a picture that arrives late", and `questions.test.mjs`: "a history gives the op and the name".

**Cost.** One request every 5 s for each missing file that was asked for.
