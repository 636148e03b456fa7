# The console hid denied reports

**Found by** a tester, in Chromium.

**How it showed.** A key with only a denied report was taken for misspelt. One with a newer, denied "closed" showed a green "open".

**Cause.** A search read only values, which leave such reports out.

**Fix.** An empty search looks in the history. Each key that is checked for doubts is also checked for a denied report that is newer than its value.

**Test.** `sealing.test.mjs`: "a denied report is pointed out".

**Cost.** One more small query for each of up to ten keys. A longer list is not checked.
