# Eight smaller faults of the console

**Found by** a test of 0.4.0 in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An erased record of a sealed kind was called sealed, also by `query --json` | `RecordOpener` asked for no key that the reader could not use, so it never learned of the erasure | It asks for those too. If that fails, they stay "sealed", since a list of clear fields must not fail for it |
| Identical reports of an erasable kind were listed as contested | The index compares ciphertexts, and the list has only two reports of each key, so it cannot be compared again | The console reads those keys whole, as the command does, and leaves out those that agree |
| A sum in doubt had no mark on its row | Doubts were only listed above | Each named key is marked |
| A report's photo left the value when another unit confirmed it without one | Only the winner was drawn | Agreeing reports with files are drawn under it |
| A sealed report showed no sign of its attachment | The files of unopened reports were left out | It gives their number |
| A filtered log said "2 found" of 3 entries | Keys were counted | It gives both |
| The header stayed green while the search was provisional | The status accepts an older proof than a search does | The header follows a provisional search |
| A popup closed when any row changed, and a long group name hid the figures | The map closed it at each drawing, and cells did not wrap | The popup is filled again, and cells wrap |

**Tests.** One for each, in `sealing.test.mjs` and `questions.test.mjs`.

**Cost.** A read of a sealed kind with no reader's key makes one more request for each 4,096 records.

**What was left.** A page names its first 100 doubts, and says that there are more. The whole list is then red, and opening a key names its own. A signed count still counts identical encrypted reports as contested, since hubs
and auditors compare only what is signed.

**Two leads on HTTP.** `HEAD /health` gave 401, and is now answered as `GET` is (`ApiServerTest.healthAnswersHeadAsItDoesGet`). A client of HTTP/1.0 still gets a table in chunks. Without them,
a table that broke off would look whole. Refusing such clients would stop proxies that ask in 1.0 and do read chunks.
