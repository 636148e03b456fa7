# Three variants of a file got bad advice, or none

Status: fixed

**Found by** [a trial of depot work](../second-trial-of-depot-work.md).

| Variant | Was | Now | Test |
|---|---|---|---|
| `05/01/2027 09:00` | Offered `d/M/yy`, which does not read it. The next refusal offered the same | Offers each format that reads the cell | `ResavedSheetsTest.aRefusalOffersAFormatThatReadsTheTime` |
| `(30)` or `30-` | "Write the amount in digits alone", which turns an issue into a delivery | Names the minus | `anAccountantsMinusIsNotAdvisedAway` |
| `water.` beside `water` | A second key, with no word | The writer is warned. Readers are not, since what looks alike is part of the signed rules | `NearMissesTest` |
