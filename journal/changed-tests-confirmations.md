# Tests that confirmations changed

| Old | New | Why |
|---|---|---|
| `DecisionAuditTest.oneLyingHubGetsNoGo`, expected to fail | `ConfirmedDecisionsTest.oneLyingHubGetsNoGoAndNoConfirmedFile` | The old cluster had `b = 0`, where no hub may lie. The new one has the same lie with `b = 1`, and a false sum too |
| `launch/upgrade/history.test.mjs`: the old `verify` refuses a decision of "version 3" | It refuses "version 4", in a file made with `--one-hub` | Decisions have a new version, and without that option the old checker would stop at the file's own |
| `checker/test/agreement.test.mjs`: real hubs with `b = 0` | With `b = 1`, and an altered confirmation besides the altered answer | So that the real file is a confirmed one |
| `DecideTest.aHubThatAnswersAnotherQuestionOrAnOldProofGetsNoGo` | The same, but its liar keeps the page length that was asked for | A shorter page is now refused first, which `DecisionAuditTest` covers. The two refusals that it asserts are unchanged |

`DecideTest.aHubThatAnswersAnotherQuestionOrAnOldProofGetsNoGo` expected "no answer for road:R12", and now expects "it answers another question", since
[each reply is checked as it comes](bugs/liar-swaps-questions.md). Its hub now bends only the question for values, or the old proof would be refused for that reason too, before its challenge was looked at.
