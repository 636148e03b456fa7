# Six simulated tests passed by the luck of their timing

Status: four were wrong, and are replaced. Two had found a product with no margin. A seventh is open.

One more message from a hub to a unit that says hello shifts every random delay after it. That alone failed six tests. Each was traced with that message in place.

| Test | Cause | Now |
|---|---|---|
| `LastCopyTest`, two hubs of which one may crash | The test forced a change that expects no records, waited until hub 0 could prove, and then rotted every copy. With `R = 1`, hub 1 had not always followed that change yet. It then gave up the damage, as the authority had allowed, and hub 0 followed it | It waits until every hub has followed. A new test plays the other order |
| The same, on other seeds | A coin decides whether a simulated unit keeps its saved records. One that has not cannot fill the gap, which is a stated limit | The unit keeps them |
| `KnownLimitsTest`, a liar that spends each quota | It summed the time for which reads were complete. Each renewal gives either nothing or a whole maximum age, by whether an inventory falls between it and the liar's next branches | No read is complete later than the maximum age after those branches, and there are at most five renewals in 90 s |
| `TimedRunTest`, a slow disk | "The slowest" was one of three sampled records, which waits one to two syncs of 300 ms. The test wanted over 500 | Between one sync and two with the way there. The quick disk's bound is halved |
| `LogSendingTest`, longer runs | A run is a tenth of the window. With 2 MB to send, runs grew from 4 records to 14, and only a last remainder passed 16 | With 6 MB, more than eight runs must be over four times the first |
| `CatchUpTest`, the satellite | The pull window overflowed the link: 9,300 packets were dropped | See [the pace of pulls](../pacing-pulls.md) |
| `CatchUpTest`, both ways | The holder's uplink was two thirds used for three seconds | See [its note](backlogs-beside-units-that-stayed.md) |

**A seventh turned up later.** `SheddingTest` froze a hub for 80 ms of each 100, and wanted its unit gone in 5 s. The hub quoted 75 ms, and with its slow answers that is about the 200 ms which a unit bears by design.
So 5 seeds of 12 stayed for 30 s, before the day's changes as after them. That is open: the case is now played on twelve seeds, and expected to fail. With 180 ms of each 200, all of 20 seeds left in time.
A later trace showed what staying costs: a save took about 100 ms from its delivery, against 55. The unit reckoned with 170 to 220 ms, and asks other hubs only above 200.
No lower threshold was tried. By arithmetic the calm units of `crowd.json` reckon with 150 to 190, and all 10,000 would then dial two more hubs.

**`LastCopyTest` showed no hole in safety.** Only a hub that has yet to follow a forced change gives up records on its word. Such a hub's receipts count for nothing in the new epoch, and it
settles only once it holds all that `R` hubs list. So a record that was saved after the change still holds it up. My first guess, that a hub which can prove has followed, was wrong: it proves by another hub's inventory.
