# An independent check of release 0.5

Since [the last check](independent-check-of-the-field-features.md), pulls, the order of a hub's inbox, the pouch's parcels and four rules about keys and mirrors had changed.
A model that wrote none of the product listed the promises again, ran real processes under load and faults, and judged what clients sent and got. It also read the tests that had been changed.

No run of the release's code lost a saved record or gave a wrong answer, apart from [one bug](#they-can-fail) that the judge first excused and that is now fixed. Only five of those eleven runs passed outright, and the other six are explained below.
The check found one gap in the manual, and four tests that had been weakened.
The runs were few, and at most about 2,000 records a second, so they say little about rare faults and nothing about the peak.

## The promises

These are from the brief, the README, the guide, [the limits](../docs/reference/limits.md) and [the guarantees](../spec/guarantees.md).

| Subject | Promise | The judges' names |
|---|---|---|
| Saving | A saved record, decision or file survives `f` lost hubs, and any 12 of 20. It has one place, in its unit's order | `survives`, `twelve`, `once`, `order`, `invented`, `same_log` |
| Proving | A `complete` read has all that was saved before its time, which is within `max_age`. A `provisional` one has all before its `complete_as_of`. One root has one answer, which is the merge. An outsider can check it | `complete`, `label`, `merge`, `same_answer`, `proof` |
| Cuts | A cut-off hub accepts writes and saves none, and its fresh reads are `provisional` | `cut_off`, `saved_in_cut`, `label` |
| Deciding | A go, on a short proof too, is confirmed, heeds every saved report, and has the stock. A ref takes once. `audit` lists every decision, and finds each valid | `go`, `confirmed`, `stock`, `take*`, `audit` |
| Overrides | None passes what the unit's mirror has shown to be false, without `despite` | `override` |
| Mirrors | Answers are the merge's as of their time, are `provisional`, never go back, and list the unit's later reports. A rotation ends only their renewal, and a recovery their answers | `mirror_*`, `unmerged` |
| Pouches | `Saved` means the same. The carrier reads nothing. A lost, old, damaged or repeated pouch does no harm | `carrier_reads`, and those of saving |
| Invitations | A second device is refused and named. Two on either side of a cut are both let in. `revoke --unused` does not cut off a device that came meanwhile | `invitation`, `unused` |
| Keys | The old key's tokens and changes end, and earlier proofs verify. A recovery undoes the thief's changes | `old_key`, `thief_counts`, `counts` |
| Privacy | No disk or stick has a sealed value. A replaced key opens no record that was still queued when its unit heard of that, by link or by pouch | `sealed` |
| Recovery | After the faults, every hub is `complete` and every unit saves. No process exits, and no read gets a 500 | `recovers`, `stays_up`, `refusal` |

## The checkers

Both are kept outside the repository, and use only the `muster` command, the HTTP APIs and the JavaScript checker.

**The field kit** is that of the last check, which nobody had reviewed. These faults in it could have hidden a bug, and were mended first.

| Fault | Now |
|---|---|
| Any failure counted as a refusal. So a hub that was down "ended" a token, and any error "refused" a second device or a thief | Each hub must give 401 for the old token and 200 for the new. A refusal must give its reason |
| The twelve-hub story read the logs only after the units had reconnected, and they keep saved records | All eight survivors' logs are read while every unit is cut off |
| A thief's records were excused until every hub had recovered | Only until the recovery is saved |
| Refused reads were dropped, the last reads need not be `complete`, and an answer's age had no bound | All are judged. A run with no go, pouch or mirror to judge fails |
| Pouches were damaged only on their way back, and every recovery was forced | Both ways, and cut short too. The story `depot` recovers with no force from a longer roster |

It also gained overrides, sealed kinds, `revoke --unused`, splits, the death of all hubs at once, and links with delay and loss.

**[The earlier checker](checking-the-new-flow-control.md)** has the wider model of the merge, with forks, grants, imports, rot and wrong clocks. It got the three changes which that page lists.
It now also reads short proofs of version 2, finds their frontiers from the sizes, and takes exit code 3 of `roster submit` as saved if it says so.

### They can fail

The field judge caught all 24 spoilings of the history of seed 12. A better test is a build with known bugs. On `69fe53b3`, seed 13 reported all four that were fixed after it:
[the replaced key](bugs/replaced-key-opens-queued-record.md), [the override](bugs/override-passes-mirrored-closure.md), [the late device](bugs/unused-revocation-cuts-off-late-device.md) and [the silenced mirrors](bugs/rotation-silences-mirrors.md).
The earlier checker's own spoilings were not run again.

It also missed one. Seed 11 recorded four overrides that passed a mirror whose token a recovery had ended. The judge excused them, since such a mirror does not answer.
[That was a bug](bugs/override-ignores-mirror-with-ended-token.md), and was found elsewhere. With the excuse removed, the history of seed 23 fails by it. Seeds 31 and 32 are of builds with the fix, and were judged with no excuse.

## The runs

All but the last had four cores, and often shared them with a build or another run. No seed was run twice. The build of seeds 21 to 23, 7802 and 7803 differs from `892769c6` only in formatting.

| Build | Seed | Story or options | Saved | Reads | Goes | Faults | Slowest recovery | Verdict |
|---|---|---|---|---|---|---|---|---|
| `69fe53b3` | 13 | `rotator` | 44,278 | 4,339 | 538 | 15 | 54 s | **Failed**, as it should |
| `7571281e` | 11 | `revoker` | 207,634 | 3,522 | 414 | 18 | 6 s | **Failed**, by two mistakes of the kit |
| `7571281e` | 12 | `twelve` | 26,938 | 1,694 | 56 | 3 | 9 s | Pass |
| `7571281e` | 7801 | `--rate 3000 --delay-ms 15`, no roster changes | 197,706 | 2,391 | 14 | 13 | 58 s | **The judge crashed.** Passes when judged again |
| `892769c6` | 21 | `rotator`, 15 ms each way and 1% loss | 85,502 | 3,454 | 333 | 20 | 13 s | **Failed**, by a wait of the kit |
| `892769c6` | 22 | `twelve` | 29,959 | 1,765 | 65 | 3 | 6 s | Pass |
| `892769c6` | 23 | `revoker` | 223,949 | 4,174 | 478 | 21 | 12 s | Pass, but see above |
| `892769c6` | 7802 | `--rate 1000 --disks --clocks` | 78,846 | 4,930 | 41 | 15 | 24 s | Pass |
| `892769c6` | 7803 | `--rate 2000 --delay-ms 15` | 248,355 | 2,406 | 18 | 14 | 22 s | **Failed** as `recovers` |
| `f1ca3939` | 31 | `depot` | 144,717 | 3,883 | 396 | 17 | 5 s | **Failed** as `audit` |
| `763b87b2` | 32 | `twelve` | 28,484 | 1,655 | 73 | 3 | 7 s | **Failed**, for lack of a case to judge |
| `dc7c8bf0` | 7804 | `--rate 500 --disks`, with kills, wipes, rot in the index and erasures, on eight cores | 37,020 | 4,002 | 28 | 21 | 15 s | Pass |

In each run of `twelve`, five hubs were cut off, and twelve of the other fifteen were then destroyed with a unit. The eight survivors were `complete` within 2 s, and each had every saved record.

- **Seed 11.** The kit mixed the progress lines of `audit` into its JSON, and so stopped before its last two checks. Read by hand, that report has 1,164 decisions and none invalid.
  The kit also demanded exit code 1 from a device with a revoked invitation. It gives 3, says why and keeps its records, and the manual promises no more.
- **Seed 7801.** The judge did not know short decisions. The 58 s came on full cores, with a `max_age` of 6 s, and all hubs must be `complete` in one poll. Units saved meanwhile.
- **Seed 21.** The kit waits for every mirror to have values before the rotation, and gave up after 120 s. The depot's came 7 s later, since its first trip met the death of all hubs and each command took over 10 s.
  That wait is no promise, and is now 240 s. Nothing else failed.
- **Seed 7803.** The checker ends a command after 40 s. It so ended `roster revoke` twice, on cut-offs that left tens of thousands of records to preview, and the round ran out of time. A third try took about 24 s.
  Units saved meanwhile, and all seven hubs' status was `complete`. No other promise broke, but the files were not read back.
  With no load, a preview of 37,000 records took 1.5 to 2.8 s, against 1.7 to 3.3 s in 0.4.1. So full cores are the likely cause, but that was not traced.
- **Seed 31.** `audit` found all 1,171 decisions valid, but exited with 3, since the outcome of two overrides was unknown. Both had read a hub under the thief's roster, which the recovery undid, and `OverrideReview` judges only under the chosen one.
  Unknown is a safe answer, and [the manual](../docs/reference/checking.md#overrides) now lists this case. The reason that it gives still misleads: "this copy lacks records that the override was made from", where no other copy would help. Nothing else failed.
- **Seed 32.** No unit without a hub drew an override that its mirror should stop, and the judge demands one. Nothing else failed. Seed 31 had ten, and all were stopped.

## The changed tests

These are the tests whose lines were changed or removed between `8a1e279f` and `763b87b2`, and three of the importer just after that. In files that are newer than that, mainly the removed assertions were read.

| Test | Change | Verdict |
|---|---|---|
| `RosterCommandsTest` | Waited for "Saved", and no longer checked the exit code | **Weaker. Restored**, with the new code 3 |
| `PouchModelTest` | 20 seeds for 30, with no reason given | **Weaker. Restored**, and passes |
| `desk.test.mjs` | Lost its only `set` value with markup | **Weaker. Restored**, and the page must now show it. Its other changes follow the page |
| `CatchUpTest`, `satellite` | A vote of seeds for a median of three | **Weaker.** If half of all seeds miss, the vote passes 67% of the time and the median 50%. Its author restored the median, and [the miss is open](bugs/satellite-catch-up-leaves-link-idle.md) |
| `CatchUpTest`, `thin-holder` | A vote for one seed | Accepted. It is stricter once 60% of seeds miss and kinder below that, and its other checks now hold in every seed |
| `LatencyGateTest`, `thin-links` | 81 seeds for nine, after it failed | Accepted, since no bound moved. The tail [did grow by 8%](bugs/thin-links-gate-fails-by-chance.md) |
| `StandingTest` | A longer `max_age` | As strict, but weak. It passes with its fix in `Peers.enrol` taken out, and so it did on `8a1e279f`. A link that returns also restarts the reports, which may be why |
| `SabotageTest` | Twice the time for the same 16,000 messages | As strict |
| `RoundPaceTest`, `WorkOrderTest` | Follow a changed rule | As strict. Each now checks both sides of its threshold |
| `OperatorTrustTest`, `AttachmentsTest` | Exit code 3 and "saved", for 0 | As strict |
| `MirrorKeyChangeTest` | Silence is demanded after a recovery, and no longer after a rotation | As strict, for [a promise that was changed](bugs/rotation-silences-mirrors.md) |
| `RepeatedImportsTest`, `NamedSheetsTest` | Other amounts | As strict. The old amounts now look like a balance, so the importer asks about some honest files |
| [The importer's others](changed-tests-imports.md) | A refusal, and then the same values once it is accepted | As strict. Two that were expected to fail now pass only with `--hub` or an acceptance, and the rest of each is a limit |
| `ImportedReportsTest`, four later steps | They accept a list if there is one | The same values are demanded. They no longer show that those files go in unasked |
| `HiddenHubsTest` | Retries a fetch at a hub that may not have the record yet | Kinder, and left. The bytes are still compared |
| `RepairGraceTest`, `RecentlyServedTest` | Deleted | With their classes |
| The rest | New arguments, names and shared steps | As strict |

## Not exercised

- Lying hubs, thin links, NAT, overload, and hubs of 0.4.1 in the same cluster.
- A pouch with an erased file, and a full stick.
- Phones, the desk, `muster install`, passphrases, pins, expired invitations, and a thief who changes the hubs.
- Whatever came after `dc7c8bf0`, such as the rule that an index is behind until its rebuild ends.
- The importer beyond plain sums, and `roster submit --undo-unseen`.
