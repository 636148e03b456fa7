# A unit keeps to an abandoned roster

Status: fixed

Found by the independent test of operators at f41f734.

**How it showed.** A unit learned of a roster change whose only hub then lost its disk. The authority chose
another branch, and the unit never saved again.

**Cause.** A hub took any roster that it did not hold for a newer one, and sent nothing.

**Fix.** `RosterUpdates` sends the whole roster unless the unit's is longer and not abandoned. A wrong guess:
that a unit with only part of an abandoned branch would stay stuck. Code for that was written, and removed when
its test passed without it, since `resolve-fork` names every earlier end of the branch.

**Test.** `UnitRosterTest`. `Setbacks` draws it in the simulator, where 13 of seeds 1 to 200 stall without the fix.
The script exits with 0 after the fix.

**Cost.** A unit on another branch is sent the roster from its start.
