# A unit keeps to an abandoned roster

Status: fixed

Found by the independent test of operators at f41f734.

**How it showed.** A unit learned of a roster change whose only hub then lost its disk. The authority chose
another branch, and the unit never saved again.

**Cause.** A hub took any roster that it did not hold for a newer one, and sent nothing.

**Fix.** `RosterUpdates` sends the whole roster unless the unit's is longer and not abandoned. A unit that has
only part of an abandoned branch was stuck too, since a branch is abandoned by its tip. A hub that holds that
branch now sends the rest of it first.

**Test.** `UnitRosterTest`. The script exits with 0 after the fix.

**Cost.** A unit with only part of an abandoned branch that no hub holds cannot check that its own is the one
meant, and must `join` again.
