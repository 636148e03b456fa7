# Reading the code against what it relies on

An earlier review did this from memory. This one opened the sources. Source jars were to be had for
`netty-transport` 4.2.21, `rocksdbjni` 11.8.1 (the Java side) and the Corretto provider 2.5.0 (Java and C++).
For `netty-handler` and Bouncy Castle they were not, so we read stored copies of other versions.

## Mismatches

| Relied on | What the source says | Effect | Fix |
|---|---|---|---|
| `IdleStateHandler` with `observeOutput` is quiet while a reply is going out | The first event is raised whatever the output did; only later ones look. The 4.2.21 bytecode agrees | The API cut off any reply that took over 90 s to send, such as a large page on a thin link | The first event is ignored, and the period halved |
| Setting `registerEdKeyFactory` gives Corretto's key factory | It is read once, in the provider's constructor | A program that embeds the client and had already loaded the provider could not sign or verify at all | Bouncy Castle is used there |
| With no log, a RocksDB crash leaves a prefix of the writes | Its maintainers promise that only with `atomic_flush` (their pull request 9338) | None seen, with one column family | The option is set |
| `-o FILE` of a proof is a file like any other that we write | It was truncated in place, never synced, and readable by all | A full disk or a pulled stick cost the earlier proof too; answers were in the clear | Written as exports are |
| A unit needs only Java | It syncs folders and sets POSIX modes | Not on Windows | The manual says so |

## Read, and as assumed

- **Netty.** With reading paused, `SslHandler` asks for more only until one message has come out, so a pause
  overshoots by about a frame. `deregister` is deferred until the running handler returns, and registering again
  resumes reading, so a unit's socket may change loops. Every inbound buffer is released by
  `SimpleChannelInboundHandler` or by hand in `Doorkeeper`, and is copied before another thread sees it. Each
  write wraps its own buffer. Names are looked up off the loop.
- **RocksDB.** An iterator that outlives its database is not freed, so cursors must close first, as
  `RocksStore` requires. `close` drops errors, which costs only indexing again. After a failed flush the database refuses
  writes until it is reopened, or resumes by itself if it judges that the error will pass. A flush "in the background" still waits
  for earlier ones while `allowWriteStall` is off. Both cost only time, on the thread that writes epochs.
- **Corretto.** It throws on a message over 1 MiB, which the portable engine would accept. The longest that a
  parser lets through is a receipt of under 200 KB. Only keys that it translated itself are freed when a
  `Signature` changes keys, so ours can be shared between threads. A bad signature is `false` or a
  `SignatureException`, and both are handled.
- **Bouncy Castle.** It checks that `S` is reduced and `R` canonical, but not `R`'s order, which we add.
- **Syncing.** Linux reports a lost write once, and a second `fsync` then succeeds. The store writes a failed
  batch or page again in full, the outbox stops until it is reopened, and both write and sync through one
  descriptor. Each rename follows a sync of the file and is followed by one of the folder. Nothing uses `fallocate`.
- **RFC 8032,** section 5.1.7, as quoted by other implementations. It allows the equation with or without the
  cofactor. Our rule accepts a subset of both, and no honest signature falls outside it. A node's key also signs
  TLS handshakes and its certificate, which start with bytes that none of our tags does.
- **RFC 6962,** section 2.1, likewise: the empty root, the two prefixes, the split and the order of a path.

## Mismatches that the review of 0.3 found

| Thing | What was assumed | Now | Test |
|---|---|---|---|
| `AsynchronousFileChannel` | That a call on the caller's own thread is finished when it returns | An unfinished call is awaited, through any interrupt. A virtual thread's sync runs on a platform thread, and holds no carrier | `ChannelFileTest` |
| A non-blocking UDP `send` | That it always takes the packet. It returns 0 when the buffer is full, which passed for loss on the path | The packet waits, the pacer pauses, and a metric counts it | `UnsentTest` |
| A socket on every address | That it answers from the address that was called | [It gets a second socket](bugs/j38-udp-stops-or-answers-from-elsewhere.md) | `UnitLineTest` |
| RocksDB's errors | That `InvalidArgument`, and any failed read, mean corruption. Both erased the index | The first is reported, with the way out. A failed read is tried again on the whole file | `RocksStoreTest` |

For files I also weighed `pread` and `pwrite` through `Libc`. That would leave units on macOS with a second path, and we would have to keep a descriptor
from being closed and used again under a reader. A plain `FileChannel` that is reopened after an interrupt loses the errors of earlier writes. So the executor
that runs on the caller stays, against the Javadoc's advice, but nothing now depends on which thread runs a call.

Loopback never fills a UDP buffer, so the pause is tested with a socket that is made up, and has not been seen on a real interface. RocksDB's Java API has no code
for a missing file. The words that are matched are RocksDB's own, and not the C library's, so no locale changes them.
