# A hub that starts on a full disk exits with 2

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** Its service never started it again.

**Cause.** Zstandard's library was unpacked into the temporary folder at each start, and a failure was taken for
a build for another platform.

**Fix.** The build puts it in `lib/`, beside RocksDB's.

**Test.** "the libraries that a hub needs lie unpacked" in `launch/test/build.test.mjs`, which fails
on a build of 0.2. The script `full-disk-restart-exits-2` now exits with 0.

**Cost.** A build is 0.9 MB larger.
