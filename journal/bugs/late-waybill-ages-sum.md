# A late waybill makes a sum look old

Status: open

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A waybill of last week, entered after today's, made the sum fail `@age<=6h`. It costs a
no-go, never a go.

**Cause.** A part of a sum carries the time at its unit's highest position, not its newest time.

**State.** Not attempted, for lack of time. Carrying the newest time needs a new version of the Values query,
and one record dated years ahead would then hold that time for good. A signed page of history in the decision's
proof would avoid both.

**Test.** `DoubtsTest.aLateWaybillDoesNotAgeASum`, expected to fail. The script exits with 1.

**Cost.** None. Until it is fixed, add 0 to the key when the count is confirmed.
