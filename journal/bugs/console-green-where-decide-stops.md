# The console showed green values on which `decide` said no-go

**Found by** a review of 0.4.1 in Chromium.

**How it showed.** A denied `add`, an earlier denied closure, a denied log entry, or any denied report in a list of over ten keys left a plain value under "Copy complete".
One of two spellings had no mark, nor had rows after the first 100 doubts. A mistyped key that nobody wrote was called in doubt.

**Cause.** The page judged these by rules of its own.

**Fix.** The hub [checks each key as a decision would](../console-and-decide.md), and the page shows the result. A key with no record gets its look-alikes as a hint.

**Test.** `decisions.test.mjs`, which also runs `decide` on the same keys. `console.test.mjs`: "a mistyped key that nobody wrote gets a hint".

**Cost.** About 0.06 ms for each listed key, or 0.24 ms once any unit is limited.
