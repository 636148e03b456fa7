# Tests that the doubt on look-alike names changed

| Test | Old | New | Why |
|---|---|---|---|
| `NamedSheetsTest.aWaybillThatLostItsZerosNeedsAWord` | After `--separate`, `0042` and `42` give 14 with no doubt | The same refusal and sum, and just that key is in doubt | The records are those of one waybill in two spellings. `--separate` speaks of a file, and no row says that its name differs from another. This doubt is needless if the user was right, and a count ends it |

`RandomDetails` and `checker/test/random.test.mjs` also draw other spellings, so each seed gives another history than before. Both tests still demand that every cause comes up.
