# In a partition, the phones' list showed a closed road as open

Status: fixed

**Found by** a trial of 0.5.0 on real processes.

**How it showed.** R12 was closed, and then reported open by a slip. With the hub cut off, an edit moved the slip to R13. The hub said that R12 was closed, and the renewed list still had it open.

**Cause.** A provisional answer replaced a row only with one that was as late. But a key's time also goes back when its newest report is withdrawn.

**Fix.** Before it keeps such a row, the unit asks the hub for the kind's history since that time. If the hub holds the row's report, its answer stands.

**Cost.** One more question, only when a provisional answer is older than the list on some key.

**Test.** `PhoneListsTest.aProvisionalAnswerTakesOffARowWhoseReportItHasSeenWithdrawn`.
