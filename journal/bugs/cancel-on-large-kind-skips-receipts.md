# A cancellation went ahead when it could not see the receipts

Status: fixed

**Found by** the script `cancel-on-large-kind-skips-receipts`, and a trial of the desk with no hub.

**How it showed.** In a kind of 2.5 million sums, the search for receipts timed out, and 40 crates that had arrived were put back too. With no hub, one click did the same, and the warning came afterwards.

**Cause.** Any failure of the search, a provisional hub and no hub at all counted as "no receipt".

**Fix.** The search gives found, absent or unknown, and only a complete read that is searched to its end gives absent. On unknown nothing is written, unless the user gives a reason as an override. The reason is stored with the cancellation.

**Cost.** A cancellation with no hub, or in a cut, needs `--override`, or `override` over HTTP. The search still visits every sum of the kind, so on millions of them it may need one too.

**Test.** `CancellationTest.whicheverRequestFailsGoodsThatHaveArrivedStayThere` fails each request in turn. `desk.test.mjs` has the desk.
