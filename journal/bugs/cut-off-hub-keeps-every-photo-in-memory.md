# A cut-off hub keeps every unit's first photo in memory

Status: fixed

**Found by** a tester's script, `cut-off-hub-keeps-every-photo-in-memory`.

**How it showed.** A hub with no peer accepted one record of 1 MB from each of 1,500 units, and ran out of heap at about the 1,290th.

**Cause.** A run that was next to be sent was kept whatever the budget said. With no link, every log's first run stays next. It also stayed when its unit had gone.

**Fix.** Such a run has a larger budget than the others, and no exemption. A log whose unit has gone drops its runs.

**Cost.** Those runs are read from the disk when their turn comes.

**Test.** `UnsentMemoryTest.whileItCanSendNothing`.
