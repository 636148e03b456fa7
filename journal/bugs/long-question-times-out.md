# A command gives up on a long question

Status: fixed

**Found by** timing every command on [a store of 200 GB](../rent-or-buy-a-table.md).

**How it shows.** `query --kind a --total` over 50,000 sums of 140 million records fails after 30 s, and says to check that the hub is running. Over HTTP the answer came in 36 s, and was `provisional`,
since its proof had aged meanwhile. `--history --after 1h` over that kind fails in the same way. A question that only waits for its kind's table does too, but it succeeds when it is asked again later.

**Cause.** A reader takes 30 s of silence for a dead hub, and a hub sends nothing until a page is whole.

**Fix.** While a filter, a count or a list of contested keys is under way, the reader asks for `/health` every 10 s. It gives up once 30 s have passed with no good reply, or after ten minutes, since a hub may pass every probe and withhold the answer.
A longer timeout alone would have let a frozen hub hold a reader for as long. Reads of one key, and so decisions, keep their 30 s.

**Cost.** A frozen hub holds such a question for 40 s. An answer that took longer than the maximum age is still `provisional`.

**Test.** `HubClientTest.aLongQuestionIsAwaitedWhileItsHubAnswersOthers` and `aLongQuestionIsGivenUpOnceItsHubFailsItsProbes`. A tester's script, `long-question-blames-running-hub`, plays it on a real hub.
