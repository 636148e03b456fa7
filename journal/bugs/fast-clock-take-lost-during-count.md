# A take by a fast clock was lost during a count

**Found by** the script `fast-clock-take-lost-during-count`.

**How it showed.** It was made during the wait, dated after it, and covered.

**Cause.** Every record dated after the read passed for counted.

**Fix.** After a read of over two seconds, such a record refuses the count, unless a later one of its unit is dated before the read. Refusing after every read would let one mistyped year block a key.

**Test.** `CounterTest.norATakeByAWrongClock`. `DepotModelTest.aCountThatWaitsForItsHubSwallowsNothing` plays it too.

**Cost.** On a slow link such a key must be counted from a proof. A quicker read, and an imported row with a future date, were still not judged. [The time of arrival](count-swallows-record-of-wrong-clock.md) has since replaced this rule.
