# A second carry from an outbox that has dropped its first record ends the doubt on a doubled sum

Status: fixed

**Found by** a review of `carry` with trimmed outboxes, which had no test.

**How it showed.** A sum was resolved while a delivery of 100 was excluded. The delivery was carried, and the sum of 210 for 110 was rightly in doubt.
The new unit dropped its oldest records, and was carried in its turn. The sum was still 210, with no doubt.

**Cause.** A carry repeats the steps with which the old log began, so that a copy can be traced to the unit that first wrote it. It took
them from the old outbox's first record, and took a missing record for a log with no steps.

**Fix.** If the old unit took over its name and lacks its first record, `carry` reads that at a hub, and asks for `--hub` if none is given.

**Test.** `CarriedCorrectionsTest.itStaysInDoubtAfterASecondCarryFromAnOutboxThatLacksItsStart`, seen to fail without the fix.
