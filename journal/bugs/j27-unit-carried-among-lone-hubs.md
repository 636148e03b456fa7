# J27: a unit that is carried among hubs which reach no other saves nothing

Status: fixed

Recorded in [what-a-hub-lists.md](../what-a-hub-lists.md).

**Cause.** A lone hub signs only for a unit that says that it may gather receipts elsewhere. The unit said so only if it had a
receipt already, or heard a second hub at that moment.

**Fix.** It also says so when another hub has accepted records that are still unsaved. The first hub thus gives no receipt, and each
later one does, so a save takes `W` + 1 visits. A unit that stays with one lone hub still makes it list nothing. Receipts
are kept in memory, so the unit must keep running on the way.

**Test.** `ListingTest.soDoesOneThatIsCarriedAmongThemAndNeverHearsTwoAtOnce`, seen to fail without the fix.
