# The hub sent chunked tables to a client of HTTP/1.0

**Found by** a review against the specs. It [was known](console-open-faults.md), and had been left.

**How it showed.** Such a client takes the chunks' lengths for part of the table.

**Cause.** Every reply of unknown length was chunked. Without chunks, the connection's end is the reply's end, and a table that broke off would look whole.

**Fix.** Such a client gets no chunks. From the reply's head to its last byte the socket is set to be reset when it closes, which also holds if the hub is killed. A reply that fails is closed below TLS, which would
otherwise send its notice of a clean end. Writing the table to a file first would give it a length, but not a stream of changes, and a slow reader would hold the disk.

**Test.** `ApiServerTest.aClientOfHttp10GetsNoChunks` and `aStreamThatFailsResetsAClientOfHttp10`. Neither kills a hub, nor uses TLS.

**Cost.** A connection of HTTP/1.0 is never kept alive.
