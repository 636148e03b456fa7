# A lying hub has a counted take called denied

**Found by** a tester's script, `liar-calls-counted-take-denied`.

**How it showed.** `decide` said DENIED of a take that every hub subtracted.

**Cause.** The unit believed its hub's list of denied records.

**Fix.** `DenialCheck` holds each answer against the signed grants and the records in the outbox. One that is surely wrong counts as none, so the unit [goes to another hub](limited-unit-stuck-at-catching-up-hub.md).

**Test.** `WrongDenialsTest`.

**Cost.** A limited unit reads its records once more. These are still one hub's word, since the outbox cannot tell or is not read again: a supersession past the grant, a denial for quota at a unit that is restored or over it, and records that were saved before this opening or that an earlier answer had.
