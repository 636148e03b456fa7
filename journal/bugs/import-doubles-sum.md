# A correction counts twice once `imports/` is lost

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** The sum was 1,200, not 600, with no doubt.

**Cause.** A correction has another id than a plain import of its rows, and only the book knew that it had them.

**Fix.** Entries are made again from the outbox, and matched by the digits of their id that stand for the rows. See
[the log as the truth about imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.aLostBookIsMadeAgainFromTheLog`. The script `import-doubles-sum` now exits with 0.
