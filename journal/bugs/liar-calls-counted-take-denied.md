# A lying hub has a counted take called denied

Status: fixed wherever a unit can check its hub. The rest is a limit, stated in [Limits](../../docs/reference/limits.md)

**Found by** a tester's script, `liar-calls-counted-take-denied`.

**How it showed.** `decide` said DENIED of a take that every hub subtracted.

**Cause.** The unit believed its hub's list of denied records.

**Fix.** `DenialCheck` holds each answer against the signed grants and the records in the outbox. One that is surely wrong counts as none, so the unit [goes to another hub](limited-unit-stuck-at-catching-up-hub.md).

That first fix passed over records that were saved before the unit opened or that an earlier answer had, and could not tell where a log passed its quota. Now each outcome is checked again for the very records that the writer asks about, and
the bytes at a record are the log's total less what follows it. A restored unit took that total from its hub, so a liar could spend its quota for good. It now counts the records itself, which the hub must prove.

**Test.** `WrongDenialsTest`.

**Cost.** A limited unit reads its records twice more. A restored unit with a quota downloads the records that it skipped, and until it has them each append waits up to 5 s.

A third fix checks a supersession of a record that the outbox keeps, or under a grant to supersede everything. It also counts the bytes for an ended grant's quota, when the present one has none.

**What is left.** These are still one hub's word: a supersession of another unit's record, a record that the outbox has dropped, and the count in `status`.
We weighed having the unit judge everything with the hubs' code, with no question at all. But a supersession is judged by its target's key, which may be another unit's secret, and each change of grants would have the unit download its whole log.
An id does not give that key, so the unit's disk is the same whether the hub lies or not. Only the same word from `b + 1` hubs could settle it. That was not built, since a unit has one link, and may reach only one hub.
`WrongDenialsTest.andOfACorrectionOfAnotherUnitsRecord` is expected to fail.

**Why one hub can never settle it.** Take a unit that may supersede only `road`, and a record of its own that lists the id X of another unit. In one world X is a road report, and the hub lies that the supersession is denied.
In the other X is a casualty, and the hub is right. The unit's folder is the same in both but for the bytes of X's root, which it cannot invert, and it hears the same. An honest hub could tell the worlds apart only by showing X,
since a leaf hash covers the whole record and not its kind apart. But in the second world the unit may not read X. So a unit that believes honest hubs must believe this liar, until it hears `b` more.
Only the word `denied` at the writer is wrong. Answers, and so decisions, are confirmed by other hubs.

The proof covers a unit that hears one hub. One that reaches `b + 1` could ask them all, and that is not built.
