# A retired hub that was a second late held up the hand-over for a minute

Status: fixed for hubs that have a link. A call to one that has none can still be wasted, as told below.

**Found by** looping `MarkedNamesTest` on d30c6150 at a load of about 200, with `submit` repeated until it was done. In one run of nine it took 66 s, and the retired hub's log showed that it learned of the change only then.

**Cause.** The other hubs can hand the records over without the one that retires. From then on they ignored all its pulls, even of the roster, though they kept their links and waited for its word on the shares.
It could learn only from [their calls](../roster-exchange.md), which come every 5 s and pause for a minute after an answer. The rule is older than the work on speed.

**Fix.** `PullServer` gives a retired hub the roster, and still nothing else. The calls offer it the same.

| With the retired hub stopped for the first 2.5 s | Time until the hand-over was done |
|---|---|
| Before, four runs at a load of about 170 | 5.6, 6.4, 7.2 and 68 s |
| After, eight runs at a load that fell to 50 | 3.9 to 4.6 s |

The loads differ, so the table shows little by itself. The whole test passed in those eight runs, and in eight with no hub stopped.

**Test.** `RosterExchangeTest.aLinkedHubThatIsSlowerThanTheHandOverFetchesItsRetirementAndNoRecords` fails without the fix.

## Why the calls failed too

In the run of 68 s, h1 called when it had stored seven of the change's eight records, and its call timed out after 15 s. Meanwhile the other two callers were turned away, and all three counted that as an answer. That much was traced.
By the code, h1 showed the head of all eight, so `RosterInbox` waited for the last record, and it takes from one caller at a time.

This is not changed. It needs a call in the moment between two records of one change, and it delays a hub with no link by one pause of a minute. A hub could put off its offer until it has all that its head covers.
