# A crowd of units with photos kills a hub

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** 600 units each sent one photo of 1 MB to one hub, which died of OutOfMemoryError.

**Cause.** Every bound was for one connection, and a unit could send a whole record on any credit.

**Fix.** A batch over the credit, or over 96 KiB, first needs a `Reserved` from the hub. `UnitMemory` gives out
48 MiB in all, in the order of asking, and none while 8 MiB waits to be admitted. If small batches from
thousands of units hold over 96 MiB, it refuses the fullest connections as busy. See also
`journal/progress-on-a-units-link.md`.

**Test.** `UnitMemoryTest`, and `ThinLinkTest.aLargeRecordWaitsForMemoryAtTheHub`. The script exits with 0 after
the fix.

**Cost.** Two new messages. A round trip before a large record, or before each 2 MiB of a backlog of them. An enrolled unit that ignores the rule is still bounded only for each connection, until
its messages are whole.

**Slow uploads** then held the whole budget: about 48 of them kept a quick unit's photo waiting for minutes. Taking a reservation back from any slow unit would
let a crowd of them throw away each other's work for ever. So 4 MiB are kept for trials. Once the line has waited 5 s, its newest member gets one. If it has not used that
within 5 s and another wants a trial, it is turned away, and after that waits its turn. A slow unit thus loses at most one short upload. The test is
`UnitMemoryTest.aQuickUploadPassesACrowdOfSlowOnesWhoKeepTheirMemory`; no crowd of real thin links was run.
