# Records that are encrypted late confirm a guess

Status: open

**Found by** the fixing of [a unit that was away](away-unit-sends-sealed-kind-in-clear.md), and a search of real processes' files.

**How it shows.** A copy, which `carry` makes too, keeps hashes of its plain original.

| Hash | State |
|---|---|
| Its retry digest, which was left plain to match an original on another branch. Each later retry stated it too, from the table of used ids | Fixed. It is keyed, and the table takes the new digest |
| The name of an imported `log` row, and the hash of an added row's other cells | Fixed. `RowHashes` keys both. An import of amounts had not been replaced at all |
| Those of single rows in a sheet record | Fixed. They are left out |
| Its origin, which is a root of the plain log | Open. It confirms a guess of a value only if all earlier replaced ones are known. [Salts were tried](../protecting-late.md#hiding-the-origin) |
| A sheet's version, description and made name, which cover all its rows together | Open. Each row states that name. If a hub had some original rows, those would count in place of their copies, and be left out in silence under the old one |
| The sample of up to 12 rows in each amount that was imported below level 0.4, and the hash of its file in each row's id | Open. The merge reads both, to find the same file at another unit |
| Those in the unit's own notes of imports, and of phones' values and photos | Open. They never leave the unit. Edits and retries are compared by them |

**Why the first two stay open.** Whoever has an original and its copy must be able to match them, or a delivery would count twice. Hubs and readers hold no secret of the unit's.
So anyone can run that match on a guessed original, unless the match ignores the value or the original has something that cannot be guessed.
Queries of version 1 match by the root, for ever. And a record that is queued already has no salt. To key the sheet's hashes alone gains nothing, since the origins confirm the same guess.

**Tests.** `AwayUnitTest.neitherACopyNorARetryStatesThePlainDigest` and `anImportKeepsNoPlainHashOfARow`, and `UnsentRewriteTest` for the table after a power cut.
`anOriginConfirmsNoGuess` and `norDoesItsSheetRecordConfirmAGuessOfAllRows` are expected to fail.

**Cost.** If a hub does have the original of a copy with an `id`, the two still count once, but their key is in doubt. An import of amounts into a protected kind is read once more before it is sent.
