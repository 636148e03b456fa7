# A unit that was away shows a field that is now hidden

**Found by** a tester, with the script `away-unit-shows-field-that-is-now-hidden`. Release 0.4.0 has it too.

**How it showed.** A unit heard that `name` was no longer a clear field, and then sent a queued record with the name in the clear.

**Cause.** `Protector.isExposed` did not compare a record's clear part with the rule.

**Fix.** It does, and the copy that replaces the record lacks those fields. This needs no key, since the ciphertext has the whole value and is not bound to the clear part.
The script also showed that [a dropped reader opened the record](dropped-reader-opens-queued-record.md).

**Test.** `AwayUnitTest.aFieldThatIsNoLongerClearIsNotSentInTheClear`.

**Cost.** A unit parses the clear part of each protected record that it sends. A narrower `--clear` now has the backlog replaced.
