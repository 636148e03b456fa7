# `carry` copies one outbox to two holders of a name

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** One delivery of 500 summed to 1,000.

**Cause.** It checked only that the new unit holds the name now. It also took the cut-off and the emptiness of
the new log from the folder, before any hub was heard, which was a lead of the same test.

**Fix.** It refuses if any holder in between has records that stand. It first settles the new unit at a current
hub, and takes the cut-off from the roster that it then has.

**Test.** `ExportIngestTest.anOutboxIsNotCarriedAgainToALaterHolderOfItsName` and
`aCopyOfTheSuccessorFromBeforeTheCarryCannotCarryAgain`. The first fails without the fix. The second passes on 0.2 too. The script exits with
0.

**Cost.** `carry` no longer works with no current hub in reach.
