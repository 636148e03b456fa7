# A unit sends a photo again at another hub while the first is saving it

Status: fixed

Found by a sweep of 250 drawn networks in the timed simulator, with links of 9.6 kbit/s to 2 Mbit/s and records to 1 MB.

**How it showed.** A unit on 32 kbit/s took a minute to send 100 kB. Two seconds after the hub accepted it, the unit moved to a hub with a
better quote, and spent another minute on the same record. The receipts of the first came after it had hung up. One of four records was
unsaved at the end.

**Cause.** A unit stayed for a large batch only while that was on its way.

**Fix.** A batch that was slow to send gets as long again to be saved, up to a minute, and the unit asks for no quotes meanwhile. The
first part alone changed nothing in that run. With both, all four are saved.

**Test.** `ThinLinkTest.aPhotoThatWasSlowToSendGetsAsLongToBeSavedBeforeItIsSentElsewhere`, seen to fail without the fix.

**Cost.** At a hub that cannot save, such a record waits that long before the unit moves.

**The rest of the sweep.** One unit never linked across 4 s, since the simulator did not report a connection as reached, as real links do. It
does now. Some runs with round trips of 2 s or more break the checker's 10 s for accepting in a partition, or miss its last proof. Those
that were traced went on a new dial and the pacer's slow start, and all had every record saved. On a link of 32 kbit/s, whose queue holds less
than one packet, a unit uses only about 40% of it.
