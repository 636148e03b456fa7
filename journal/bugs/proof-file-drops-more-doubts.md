# `verify` shows doubled sums with no doubt, and does not say that its list is cut short

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: promise, minor. The headline still says IN DOUBT, but the list looks whole.

**Promise.** verifying.md: `query -o` puts the doubts "of up to 100 keys in the file and `verify` shows them". queries.md: `more` says that a list was cut short.

**Shows.** Two units import one sheet of 80 rows. `query --kind supply -o` ends with "There may be more doubts". `verify --json` lists 80 sums, doubts 50, and has no `more`. Plain `verify` names 10 keys, with no word of others.

**Cause.** e419b379: `QueryCommand.doubtsBehind` drops `MORE` and asks only for the keys in the first 100 rows, so no answer in the file has a `next`. Apart from that, `VerifyReport.doubts` cuts at `MAX_RESULT_LINES` with no "and more".

**Control.** 10 rows: all are named.

**Fix.** A hub signs doubts key by key, so no file can show that a prefix has no others. `verify` now ends the list with `more`
whenever the file has doubts, and no signed answer on those of the very keys that were asked for. That holds for any file, however
it was made. The plain report says when it leaves lines out.

Signing the doubts of a prefix would be more exact, but hubs of 0.2 refuse that question
([new-readers-fail-at-old-hubs](new-readers-fail-at-old-hubs.md)).

**Test.** `DoubtsTest.aProofFileThatNamesSomeDoubtsSaysThatThereAreMore`, which fails without the fix. The script exits with 0.
