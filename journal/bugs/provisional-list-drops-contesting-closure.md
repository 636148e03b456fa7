# A provisional list drops one side of a contest

Status: fixed

**Found by** the [trial of sealing and pouches](../trial-of-sealing-and-pouches.md), with the script `provisional-list-drops-contesting-closure`.

**How it showed.** The phones' list had "R12: closed / open (contested)". The gateway then read a cut-off hub that lacked the closure, and the list became "R12: open".

**Cause.** A row has only its last report's time. The hub held that report, and so seemed to hold all of the row.

**Fix.** On a provisional answer, a contested row gives way only to a later report, or to another contest that is as late.

**Cost.** If one side is withdrawn during a partition, the row stays contested until a later report or a complete answer. As before, a report that is dated later replaces any row, even at a hub that lacks the earlier ones. Such a row is labelled `provisional`.

**Test.** `PhoneListsTest.aProvisionalAnswerThatHasOneSideOfAContestLeavesItOnTheList`.
