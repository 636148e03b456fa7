# A correction that listed a record's old id missed its late copy in silence

Status: fixed

**Found by** reading the limits: [masking origins](../masking-origins.md) had this as a cost.

**How it showed.** A Java program gets an id from `Unit.append`, and passes it to another unit. The first unit then learns that the kind is protected, and replaces the record with a copy. The other unit's correction lists the old id, is saved, and supersedes nothing.
On the same key, the merge's own rules then make a `set` value contested, and two amounts under one name a conflict. But a `log` entry, and any record that was withdrawn from another key, stayed with no sign.

**Cause.** The old id is a hash of the plain log. Whatever lets a hub match it with the copy lets a guesser test a value.

| Option | Outcome |
|---|---|
| Match an unknown id with the masked copy at its position | The merge's rules are fixed, and an id from a lost branch would withdraw another record |
| The writer asks a hub, and refuses | Reasoned. It misses a writer with no link, and one that writes before the copy is made. Each correction would wait for a round trip. An unproved answer lets a liar refuse corrections, and a proved one shows a unit records that it may not read |
| A restored unit with no hub refuses ids that it cannot check | Reasoned. It would also refuse good ids from a query, in the field, and a restored unit may not know that anything is protected |
| Mark the correction's row, as `supersedes_denied` does | Reasoned. Whoever reads the old key would see nothing |
| **Hubs list a doubt on the copy's key** | Chosen |

**Fix.** The id's unit and position are public, and equal those of the masked origin. If a record with the right to supersede the copy lists an id there which the frontier lacks, and the copy counts and is not superseded, a hub lists `unmatched_id` with the copy's present id.
It compares no root with anything hidden, so no guess can be tested by it. The index already flags both slots, so `MissedCopies` joins two sorted lists and stores nothing new. A cluster that protects no kind does no work, and a series with no copy costs one seek.

**Test.** `AwayUnitTest.anOldIdThatAnotherUnitListsPutsTheKeyInDoubtUntilThePresentOneIsListed`, for each op and for a carried copy.

**It was lost once.** da6ce576 was squashed over an older tree, and took all of this out again, with its test, so nothing failed.

**`decide` went ahead all the same,** since it reads only signed answers. Now it also reads the hub's list for each key of a protected kind, which costs those decisions a round trip, and then lacks `matched ids`.
A lying hub could leave the doubt off its list. So no other hub confirms the signed doubts of such a key, and a go needs that. `AwayUnitTest.thatDoubtStopsATruckAndNoHubConfirmsThatThereIsNone` has both halves.

**What is left.** Below level 0.5.1 the doubt is the hub's word. From there on [it is signed](proof-lacks-doubt-of-missed-correction.md). The correction carries the old id to the hubs, where it confirms a guess, as it did before.
A series that has copies pays a few seeks on each read for every one of its records whose correction reached the hub first. That was not timed.
