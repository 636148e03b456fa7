# A list whose numbers start again in each district turned fresh

Status: fixed

**Found by** a trial of [the fix for numbered lists](inserted-row-makes-numbered-list-fresh.md), on real processes.

**How it showed.** One district has a single road. A row is inserted above, and old reports pass `@age`.

**Cause.** `SelfChangingColumns` took a 1 after a 1 for irregular, so the column did not count as line numbers.

**Fix.** Numbers may start again after a section of one row.

**Test.** A case of `VersionCheckTest`.
