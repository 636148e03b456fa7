# Every command dies on a processor without AVX

**Found by** the script `start-up-archive-crashes-on-older-processor`.

**How it showed.** A release that was built on a recent machine died with SIGILL under QEMU's Nehalem.

**Cause.** The start-up archive held the JVM's call adapters as machine code for the processor that built it. Temurin 25 runs those without comparing processors.

**Fix.** Every JVM has the caching of adapters and stubs turned off, both the one that writes the archive and those that read it.

**Test.** `machines.test.mjs` checks the flags. Only the script runs an older processor.
