# A dispatcher that had moved forgot a closure

**Found by** a test of the real system, with a backlog on a hub's thin uplink. Release 0.4.0 has it too.

**How it showed.** A running unit with a cluster token said no-go on a closure that only its hub had. The hub died, and a second later the unit said go at another.

**Cause.** Two gaps. A decision's read leaves out unsaved records on purpose, so it was not compared with what the client had been shown. And where a read was compared, the client changed only its own label,
while decisions go by the signed one.

**Fix.** At a hub that is not yet known to hold all that was shown, a plain read follows, and lends its label. `AskedQueries` takes such a label as it does the lack of the unit's own queued records: it reads again
until the wait is over. After 30 s the decision lists them as unoffered.

**Test.** `MovingReadersTest.aReaderLeavesAHubThatIsCutOffAndIsToldOfRecordsThatOnlyThatHubHad`.

**Cost.** One more read after a move.
