# An edit repeats a report that 0.4.0 encrypted

Status: open

**Found by** a review of [the fix for carried reports](edit-after-carry-repeats-protected-report.md).

**How it shows.** A phone reports a protected key under 0.4.0, and later reports another value. It then edits the first form, but not its value.
The report is written again, and the key is contested until someone resolves it. A `carry` makes no difference.

**Cause.** The gateway compares a hidden value by its digest. That of 0.4.0 has 16 bits of the content, so a match does not prove that the value is the same.

| Idea | Why not |
|---|---|
| Trust the short digest | One true change in 65,536 would get 201 and be lost. After a carry it also needs the old key |
| Open the record | The unit cannot open a sealed one. For an erasable one this has not been tried |

**Test.** `PhoneEditsTest.norDoesOneOfAReportThat040Encrypted`, which is expected to fail. It passes if the record is given today's digest.
