# With a noexec temporary folder, a hub loses its native code and blames BBR

**Found by** the script `noexec-tmp-blames-bbr`.

**Cause.** Corretto and Netty unpacked their libraries into the temporary folder at each start, and could not load them from there. Without Netty's, no socket can ask for BBR.
Corretto also left 9.6 MB behind at each stop.

**Fix.** The build puts those libraries in `lib/`, beside those of RocksDB and zstd, so nothing is unpacked. A warning was the other choice, and would have left the hub slow.

**Test.** `machines.test.mjs` reads which libraries a hub has mapped.
