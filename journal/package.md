# What goes in the package

**Problem.** Every hub and unit ran from one jar of 56.7 MB whose main class was the lab's, so lying hubs and fault switches were on a
production class path. It had RocksDB for five processors and zstd for three platforms, but fast signatures and epoll for x86-64 alone.

**Two jars.** `muster.jar` is the product with its libraries, and `muster-lab.jar` has only the lab's classes. The launcher adds the second
for the lab's five commands, and for the top-level help, so that no command line changed. A second launcher would have broken `muster demo`.
A second whole jar would have doubled the libraries and needed its own start-up archive of 75 MB.

An archive serves only JVMs whose class path begins with the one that it was made with. Its training run was in the lab, so it had to move
to the product: made with both jars, the archive would have been ignored by every hub, in silence. A test now starts both with
`-XX:AOTMode=on`, which makes that an error.

| | Before | After |
|---|---|---|
| `muster.jar`, MB | 56.7 | 29.5 |
| Of which leaving out the lab gave | | 0.9 |
| Native libraries in it | 10 | 4 |

**One platform for each build.** Maven picks the native code by the machine that builds. The first idea was for the launcher to compare
`uname` with a note left by the build. Trying to load the libraries is better: it is the JVM's platform that matters, and that also covers
a missing C library. It happens before a hub opens any file, and gives exit code 2, which systemd does not retry.

| Build | Run on | Result |
|---|---|---|
| arm64 Linux, cross-built with `MAVEN_OPTS=-Dos.arch=aarch64` | An arm64 JDK 25 under QEMU | A hub loaded all four libraries, saved with an x86-64 hub, and passed a full audit |
| x86-64 Linux | The same | A unit saved a record; a hub stopped with the message |
| macOS, both processors, cross-built | Nothing | Each jar has only Corretto's library. No Mac was at hand |

Hubs stay on Linux: the store calls `posix_fadvise` and `sync_file_range`. The flag for huge pages exists only in Linux's JVM, so
elsewhere the launcher lets unknown flags pass, or `sim` and the message would never be reached.

**Skipped tests.** Published vectors and sample files are kept outside the repository, and without them the tests passed quietly. Each now
warns, and `./check` ends with the count for each missing file. Failing would stop everyone who has only the repository.

## Tried again for 0.4

**The README's commands** passed for a user who is not root, with an empty home and no Maven cache: in a clone from a `file://` URL, and in the archive after that clone was moved away. The demo ran from the archive.
Two of the manual's links were dead there, so the archive now has the table of folds and the transcripts.

The demo and the quick start passed again at `deb7d27e`, in the same way and in a plain clone. Until that commit the archive's Maven artifacts still said 0.3.0, so CI now compares their version with the program's.

**arm64,** cross-built as above, on Debian's OpenJDK 25.0.5 under QEMU 7.2 in user mode, as a Neoverse N1. No real arm64 machine was used, and nothing was timed.

| What | Result |
|---|---|
| The four native libraries | Each is built for arm64, and the hub loaded each |
| The constants for `open`, `fcntl`, `posix_fadvise`, `sync_file_range` and `sched_setattr` | They match Linux's headers for arm64 |
| A hub beside one on x86-64, with 300 units enrolled | It saved 5,000 records and an attachment, filled an empty disk, answered a total, and passed a sample and full audits from both sides. A second hub on its folder was refused |
| `append` and `verify` | Both worked |
| `FieldLanesTest`, `LaneVerifierTest` and `TimeSliceTest` | They passed |
| Not run there | Maven itself, the start-up archive, phones, sealed kinds and the other tests |
