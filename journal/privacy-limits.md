# Leads on privacy and grants

Each of these was suspected from the manual or the code, and then tried.

| Lead | Result |
|---|---|
| A unit that was away writes a sealed kind in the clear | [Fixed](protecting-late.md) |
| So does a unit of 0.3 | [Fixed](bugs/old-unit-writes-sealed-kind-in-clear.md) |
| `erased` says "Erased" while plain records remain | [Fixed](bugs/erased-passes-over-plain-records.md), [also in other spellings](bugs/erase-misses-look-alike-of-kind-and-key.md) |
| A decision that quotes a hidden field outlives an erasure | `erase` names it |
| Cluster tokens never expire | [Fixed](bugs/cluster-tokens-never-expire.md) |
| A killed query leaves values in `TMPDIR` | [Fixed](bugs/killed-query-leaves-values-in-tmpdir.md) |
| A read error makes `KeyFinder` miss keys for good | [Fixed](bugs/summary-hides-keys-of-unread-sector.md) |
| A wrong use of a quota passes for exact | [Fixed](bugs/forked-unit-takes-other-branchs-quota.md) |
| A shared token file changes its owner when a reader notes new hubs in it | The file is now left alone in that case. There is no test, since that needs two users |
| A failed listing of shares passes for an empty one | Not so any more, by reading: `ShareFiles` keeps no such listing |
| A new grant is missed on a slow link | Not so any more, by reading: [an append waits for the roster](bugs/slow-link-writes-sealed-kind-in-clear.md) |
| `MusterHubLost` cannot fire under a cluster token | True, but the refused scrape fires `MusterHubDown` sooner, whose text now says so |
| A bare `add` is taken on an erased key | It stays. An amount is never hidden or erased, and refusing it would refuse each later version of a ledger that has that row |
| A writer's own key can test its keyed hashes | It stays. [Sealed kinds](sealing.md#telling-equal-values-apart-and-what-that-leaks) shows that changed reports would otherwise be lost in silence |

## Searching for what is left

Three tests search every file for planted secrets, as bytes, in hexadecimal and in base64.

| Test | After | For |
|---|---|---|
| `MarkedNamesTest` | Kills of real processes, restores and a change of hubs. It reads their logs too | Names, and erased keys |
| `NoTraceTest` | Imports, a carry, backups, exports, restores, and a unit whose disk refuses changes from each of 16 calls on | Names, photos and files, their SHA-256, SHA-1 and MD5, and erased keys |
| `PhonesTest` | A form that comes in parts, and a kill | Its answer, XML and photo, and those hashes |

A fourth search was run by hand, on real processes. It planted names and photos by `append`, a phone and an import. Then came an export, a backup, an erasure, killed hubs, a restored hub and unit, and a `carry`.
It read every folder, log and temporary file for the names, three hashes of each, and the erased keys. Only the unit's disk was filled or failed.

| The kind was sealed | Fault at the unit | Found |
|---|---|---|
| From the start | Kills, a full disk, or write errors, in one run each | Nothing |
| While the unit was away | A full disk | The SHA-256 of a phone's value and photo, in the unit's notes, even after the erasure. [That is open](bugs/late-copies-confirm-a-guess.md) |

None searches for the hash of an erased key, which each record states by design. A key is 16 random bytes, so that confirms no guess.

## Seeds

`muster sim --erasing --granting` passed 3,000 new seeds from 9100000 on, 1,500 of them with `--attaching`, and failed none. The aim was 20,000, but the run had the lowest priority on a crowded machine.
Another 1,000 with `--attaching`, from 9103000 on, passed too, which makes 4,000.
Both runs used builds from before these fixes. The simulator does not run a unit's `Driver`, so it tests neither late protection nor the check of denials.

Build `66feae7f6` ran 3,200 more, 9300000 to 9303199, with `--erasing --granting --attaching`. Two failed, and both failed the same way when replayed. Their causes were not traced then.

| Seed | Message | What came before |
|---|---|---|
| 9300468 | `h1 is done with its orders, and still has the keys of [FieldRecord[log casualty:p0, 105 bytes]]` | That hub's disk had refused writes, and had just begun to take them again |
| 9300669 | `the hand-over of shares does not end` | A forked roster, two forced changes of hubs and an emptied disk |
