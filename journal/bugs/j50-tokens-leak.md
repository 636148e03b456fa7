# Tokens show more than their kinds

Status: not a bug

Known from `docs/reference/privacy.md`. Each of the four is a limit that the promise itself states, and closing it would
break another promise. None was changed.

| Limit | Why it stays |
|---|---|
| A token of 0.1 reads every kind and never expires | That is what its maker gave. Narrowing it would stop a program that follows 0.1's manual. `token list` shows it, and `token revoke` ends it |
| A unit's local token reads, through `decide`, what its hub token can | A decision must tell its caller why it is a no-go, and even a bare verdict gives a value away by bisection. The operator limits it by the hub token that the unit is given |
| A warning can quote a look-alike kind | `Road` beside `road` is that kind, misspelt. The doubt is part of a signed answer, which the hub cannot blank, and hiding it would give a go on a road that was reported closed. Refusing the read would turn a typing slip into an outage for every limited token |
| A log's hash can confirm a guessed record | Outsiders check proofs by those hashes, and 0.1's must still verify. The guess must include the time in milliseconds of every record in the hashed range |

**Test.** `PrivacyTest.noRouteGivesAnotherKind` holds every route to the limits that are promised.
