# `sample` called a record available whose key was lost

Status: fixed

Found by the script `saved/sample-calls-keyless-records-available`, of the independent check of bce50d03.

**How it showed.** A protected record was destroyed, with its key, at every hub. `sample` said `available`.

**Cause.** Columns have no keys, and passing their samples was enough. The check for keys after a rebuild looked only past the end of the log, and not at its damaged ranges.

**Fix.** With no full copy in sight, in a cluster that protects any kind, the stripe is rebuilt before the verdict. If a record that the hub lacks or cannot read needs a key, it is `unavailable`, or `at_risk` while a hub with damage in that log might still have it.

**Test.** `VerdictsTest.columnsDoNotMakeARecordAvailableWhoseKeyIsLost`.

**Cost.** Such a sample moves a whole stripe, of up to 4 MiB.
