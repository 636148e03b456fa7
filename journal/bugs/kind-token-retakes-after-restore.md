# With a token that names its kinds, a restored dispatcher goes twice under one ref

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** The second go printed its takes, and the hubs counted one of them as a repeat.

**Cause.** The dispatcher looked for its ref among the decisions, and took any failure for "not there". Such a
token may not read decisions.

**Fix.** A new query, Requested, finds a record by its request id on a key. The dispatcher asks it of the decision
or, if that is forbidden, of each subtraction, at the frontier that it judges. Any other failure is a no-go.
Reading each key's history instead would cost every take the whole history of a busy key.

**Test.** `OwnRecordsTest.norWithATokenThatMayNotReadDecisions`, which fails without the fix. The script exits with
0.

It left [a ref that is used again on other keys](kind-token-reuses-ref-on-other-keys.md).
