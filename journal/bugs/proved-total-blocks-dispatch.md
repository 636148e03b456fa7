# A proved total made every decision a no-go

**Found by** a tester's script, `proved-total-blocks-dispatch`.

**How it showed.** After `query --total -o` on a large kind, `decide` at that hub got no confirmation for 10 s or more.

**Cause.** Each peer had one job and one budget of time for each asking hub. The total held the job, and then left the budget in debt.

**Fix.** An asker has two `AskerLane`s, each with its own job, budget and workers: one for single keys and request ids, and one for all else. The peer picks the lane from the queries, so no message changes and an asker cannot claim the quick lane for a total.

**Test.** `ConfirmingTest.anAnswerOnOneKeyDoesNotWaitBehindTheSameHubsLongQuestions`.

**Cost.** A lying hub can take half a core and 16 MiB from each peer, which is twice as much.
