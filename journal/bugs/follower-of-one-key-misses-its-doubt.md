# A follower of one key never heard that it was in doubt

Status: fixed for a key, a kind and a short prefix

**Found by** a tester's script, `follower-of-one-key-misses-its-doubt`.

**How it showed.** A record on another key put a followed sum in doubt, and the follower's complete page was empty.

**Cause.** A page had only the doubts of the sums that its own records added to.

**Fix.** Every page of a follower of one key has all that key's doubts, whatever their cause, and so for the first 256 rows of a prefix. A page also has those of the sums that its records bear on by a truck's ref. To wake followers for each sort of record that can cross keys was the other choice. Every named delivery would then be read by all followers of its kind.

**What it cost.** One more query for each followed key and frontier. A stream hears of such a doubt with its next page, which comes within 8 s.

**What is left.** Past the first 256 rows of a prefix, a follower is not told of a doubt that a record outside the prefix brings.

**Test.** `CrossingDoubtsTest`.
