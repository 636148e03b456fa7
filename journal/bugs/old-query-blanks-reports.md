# 0.1's `query` printed omitted reports as blanks

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** At a hub of 0.2, three of a large key's five reports were blank, under `complete`.

**Cause.** A value of over 4 MiB was abridged for every reader, also one that could not know of that.

**Fix.** Such a page is a 406 unless the request has `abridged=true`. The client adds that only after a 406,
since earlier hubs refuse a parameter that they do not know. Sending the whole row would bring back the
unbounded memory that abridging ended.

**Test.** `WideRowTest`. The test fails without the fix. The script exits with 0.

**Cost.** 0.2's commands, and programs that fetch omitted candidates, are refused on such a key until they are
upgraded or give the parameter. Such a page takes two requests.
