# `verify` shows doubled sums with no doubt, and does not say that its list is cut short

Status: open

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: promise, minor. The headline still says IN DOUBT, but the list looks whole.

**Promise.** verifying.md: `query -o` puts the doubts "of up to 100 keys in the file and `verify` shows them". queries.md: `more` says that a list was cut short.

**Shows.** Two units import one sheet of 80 rows. `query --kind supply -o` ends with "There may be more doubts". `verify --json` lists 80 sums, doubts 50, and has no `more`. Plain `verify` names 10 keys, with no word of others.

**Cause.** e419b379: `QueryCommand.doubtsBehind` drops `MORE` and asks only for the keys in the first 100 rows, so no answer in the file has a `next`. Apart from that, `VerifyReport.doubts` cuts at `MAX_RESULT_LINES` with no "and more".

**Control.** 10 rows: all are named.

**Where it stands.** No fix has been tried.

**Test.** None yet.
