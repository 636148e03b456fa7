# Records that are encrypted late confirm a guess

Status: fixed

**Found by** the fixing of [a unit that was away](away-unit-sends-sealed-kind-in-clear.md), and a search of real processes' files.

**How it shows.** A copy, which `carry` makes too, keeps hashes of its plain original.

| Hash | State |
|---|---|
| Its retry digest, which was left plain to match an original on another branch. Each later retry stated it too, from the table of used ids | Fixed. It is keyed, and the table takes the new digest |
| The name of an imported `log` row, and the hash of an added row's other cells | Fixed. `RowHashes` keys both. An import of amounts had not been replaced at all |
| Those of single rows in a sheet record | Fixed. They are left out |
| Its origin, which is a root of the plain log | Fixed by [masking it](../masking-origins.md) |
| A sheet's version and description, which cover all its rows together | Fixed with it. Both are keyed |
| The name that 0.4.1 or earlier made for a sheet | [Fixed later](file-that-041-queued-confirms-guess.md) |
| The sample of up to 12 rows in each amount that was imported below level 0.4, and the hash of its file in each row's id | Stays in the queues of those releases. The merge reads both, to find the same file at another unit |
| Those in the unit's own notes of phones' values and photos | Stay. They never leave the unit, whose key can test the same guess against a retry digest |

**Tests.** `AwayUnitTest`: `neitherACopyNorARetryStatesThePlainDigest`, `anImportKeepsNoPlainHashOfARow`, `norDoesItsSheetRecordConfirmAGuessOfAllRows`, `anOriginConfirmsNoGuess` and the three after it.
`PhoneEditsTest.editsReplaceAFormThatWasEncryptedLateAndAlsoAfterACarry`, and `UnsentRewriteTest` for the tables after a power cut.

**Cost.** If a hub does have the original of a copy with an `id`, the two still count once, but their key is in doubt. An import of amounts into a protected kind is read once more before it is sent.
