# One bad page of `tree` replays the whole store

Status: open

**Found by** the store's own design notes.

**Cause.** Only the batches' tables can give a page back, and only a replay from the start numbers it. That took
319 s at 280 million records. It costs time, and no record.

**Why it is open.** A repair of one page needs either parity in `tree` or a map from pages to batches. Both are
new formats, and neither was tried.
