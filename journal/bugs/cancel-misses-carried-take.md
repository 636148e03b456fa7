# A cancellation missed a take that had been carried

**Found by.** A tester, with the script `sums/cancel-misses-carried-take`.

**How it showed.** `decide --cancel` put back the water and not the rice, and then called the ref cancelled.

**Cause.** It looked for takes only in the log that has the decision. The cut-off had fallen among them.

**Fix.** It also looks in the logs of the later holders of that name.

**Test.** `CarryTest.aCancellationFindsTheTakesThatWereCarriedApartFromTheirDecision`.

**Cost.** One more query for each take and successor.
