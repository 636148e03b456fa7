# The manual's warnings that look like faults

A review of 0.5.0's manual listed twelve groups of warnings that read like a fault under default settings. A warning is no fix, so each case needs a fix, or a proof that it has none.
A proof here is two true stories that leave the same bytes and need different answers, and a reason why asking would stop clean work.

Each case of the importer was played on an `ImportSite`, whose sums are given below. The others rest on the tests that are named, or on reading the code where none is.

## Fixed

| The warning | Now |
|---|---|
| A struck-through row is imported | A used cell that is struck through is refused. `WorkbooksTest` |
| A stale sheet | Listed at a unit that had the version. At another with no hub, the sum is in doubt |
| One ledger under two names | Refused at one unit, and in doubt at two |
| A balance that is brought forward | Listed if it is the sum of loads that the unit has, or that its hub shows |
| A subtotal | Refused if chance would seldom give it, as with 137, 254 and 391 |
| An unquoted `1,200` | Refused if the row is then too long, or the next column is for words |
| `1008` and `WB-1008` | In doubt |
| A corrected unnamed row | Listed, unless the file also reads as an insertion |
| A stale `set` file reopens a road | Listed if the unit has had that row, or knows that it lacks a version. A rival's row leaves the road in doubt or contested |
| A cancellation returns goods whose receipt was not synced | In doubt once the receipt arrives. [The doubts](../spec/doubts.md) |
| Imports store unnamed `ref` or `truck` cells | They store a digest, and none in a protected kind. `CitedLoadsTest` |
| A mirror's proof of an absent key shows its whole scope | [Fixed by this review](bugs/mirror-proof-shows-whole-scope.md) |
| An audit accepts a decision whose proof has a thief's roster | [Fixed by this review](bugs/audit-passes-go-on-a-thiefs-roster.md) |
| A mirror answers after the authority's key is recovered | It stops. `MirrorKeyChangeTest` |

## These have a fix that nobody has made

| Harm | Case | The fix |
|---|---|---|
| Wrong sum | [A hidden row is imported](bugs/hidden-row-is-imported.md), and so is one that is struck through only in unused cells | A hidden row is now listed when it first comes |
| Stop | [A lost, unsaved record freezes a mirror](bugs/lost-unsaved-record-freezes-mirror.md) | Keep the old edition beside the new. This has since been done |
| Leak | [The roster confirms a guess of an erased key](bugs/roster-confirms-a-guess-of-an-erased-key.md) | A secret for each kind, which is a new format |
| Delay | An override at a desk whose hubs are frozen took [51 s to preview and 43 s to record](bugs/override-waits-a-minute-for-frozen-hubs.md) | Do not wait again for hubs that have just been silent. It has no test, since the desk has no virtual clock |
| Nuisance | [A pouch brings no ruling on a grant](bugs/pouch-brings-no-ruling-on-a-grant.md) | Put the hub's ruling in the reply |

## These have none

### Sums

| Case | One story | The other | Why not ask |
|---|---|---|---|
| Counted goods are typed in later. 1,000 becomes 1,100 | The 100 were on the shelf | They came after the count | Every delivery after a count would be asked about, for ever |
| `100, 100` becomes `50, 100, 100` after a count of 1,000, and gives 1,050 | A row of 50 is put on top | The first is corrected, and a third load comes | Every ledger that grows at its top would be asked about. [More stories](rows-with-no-name.md#what-is-left) |
| A wrong clock loses a take in a count's first 2 s | A fast clock made it just before, and it was on its way | A less fast one made it just after | [Every count that follows a late entry would stop](bugs/count-swallows-record-of-wrong-clock.md) |
| A slow clock adds a delivery to a count with no hub | The count ended at 10:05, and the load came at 10:10 | The clock is ten minutes slow, and the load was counted | [The records are those of any delivery after a count](limits-of-sums.md) |
| Two units add the same row to one sheet, and 100 counts once | Both import one file | Each had a load, and typed the very same cells | One file at two units is what a sheet's name is for. In a plain kind, rows that differ in any cell are in doubt |
| A plain balance at a unit with no hub and no earlier rows. 155 becomes 290 | 135 is January's stock | 135 came on 1 February | That unit has nothing to compare with, so it would ask about the first row of every key. Hubs could doubt a first row that equals an earlier sum, but ledgers of 50s and 100s do that by chance |
| `50, 50, 100, 5` | The third is a subtotal with no known label | Four loads | [One row in eight of such a ledger equals the two above it](limits-of-sums.md) |
| `water,1,200` under a header of three columns, the third of numbers | 1,200, with the last cell left off | 1, from batch 200 | Every small amount beside three digits would be asked about |
| Two suppliers' waybill 1008, each for 100, counts once | Two suppliers | The depot and the haulier each list one load, and a column says who typed it | Counting once across files that differ in their other cells is what a name is for. If the amounts differ, it is in doubt |
| A take stands after another unit cancels its ref, on another key | It is the same truck | Two depots each have a truck 17 | [Depots number their own trucks](bugs/cancel-leaves-take-of-same-ref.md), so each cancellation would doubt a neighbour's stock |
| A cancellation returns goods whose receipt has another name | The 100 at the camp came on that truck | They came on another, and this one never left | Every cancellation would be doubted by any later delivery, anywhere |
| An old `set` list reopens a road, at a unit with no hub that never had its rows | It is a stale copy, saved again | The road has opened | It is the plain edit of a list, so every change of a road would need a second command |

### Leaks

| Case | Why |
|---|---|
| A stolen unit's key confirms guesses of sealed values, and then opens their files | The unit must tell a retry from another report under the same id, or it loses one in silence. A thief with its folder can run the same comparison. [Other designs were weighed, and one was built](sealing.md#telling-equal-values-apart-and-what-that-leaks). An erasure does not reach a key that was stolen before it |
| A unit and a hub that have not heard of a seal save in the clear | All that they have is the same whether or not the authority has signed one. To wait for proof would end writing in a partition, which promise 5 forbids |
| So does a pouch that left before the seal | The hub cannot know whether its unit still exists. If it does, refusing the parcel stops a leak. If it has drowned, refusing loses the only copy. The carrier cannot open the parcel, and a hub cannot sign a sealed copy for the unit |
| A mirror answers after a planned rotation | A rotation says nothing against a token's holder, and to stop [blinded a depot with no link](bugs/rotation-silences-mirrors.md). Revoking the token, or a recovery, stops it |
| `muster query UNITDIR` answers after the hub's own token is revoked | With no link, nothing has changed at the unit. With one, the hub's 401 is unsigned, and is the same as that of a restored hub, which drops its tokens. Whoever can run that command can read the mirror's file. A desk that is refused does stop showing it |
| Every phone of a unit reads every list | No list is served by default. One that the rules name is a part of a form, which is for all of that unit's phones, and a protected kind's has no values. Forms for some phones only would be a new feature, and a second unit does that today |

### Losses, proofs and stops

| Case | One story | The other | Why not stop |
|---|---|---|---|
| Queued records are gone after a restore | The backup had everything | Records were queued after it | [The folder is the same, byte for byte](bugs/outbox-end-lost-unnoticed.md), and must open. Only the app knows, which `expect` is for |
| An archive passes with `GIVEN UP` files | The photo drowned with its revoked unit | Someone took it out, and listed it as given up | The archive is the same. It is allowed only for a revoked unit or after a declared loss, and is always named. In the first story, no backup could ever pass again |
| `R` retired hubs prove a stale copy to a checker with no pin | They were retired | They are back from a power cut | The proof has the same bytes, and the checker has nothing else. To demand a pin would fail the outsider of promise 2. `verify` says "not pinned" |
| So does a roster that a stolen, replaced key made up | The key was replaced since | It is still the authority's | The same |
| With no recovery key, rival rotations split the hubs | The owner signed the first, and a thief the second | The other way round | Both had the one key. Any rule picks the thief in one story. A recovery key that `create` made by itself would lie beside the first, and be stolen with it |
