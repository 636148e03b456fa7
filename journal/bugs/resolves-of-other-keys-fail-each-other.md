# Resolves of different keys at one unit make each other fail

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** Of eight resolves at once, five got a 503. One superseding record that was stuck in the outbox,
on any key, also made every decision a no-go.

**Cause.** A record can supersede a report on another key, so every record that supersedes anything was taken to
bear on the key.

**Fix.** It does only if it supersedes a record that the read has shown. That is known after the read, so a read
that lacks such a record is made again.

**Test.** `OwnRecordsTest.aQueuedWithdrawalStopsAGoOnlyIfItWithdrawsWhatWasRead`, which fails without the fix. The
script exits with 0.
