# No passphrase is asked for if the output goes to a file

Status: fixed

**Found by** a review of 0.5.0, with the script `passphrase-is-not-asked-when-output-is-kept`.

**How it showed.** `muster roster set ... | tee changes.log` said that there was no terminal, and advised a file with the passphrase in it.

**Cause.** Java has a console only if both input and output are terminals.

**Fix.** A short shell script turns the echo off, asks at `/dev/tty` and passes the line back through a pipe. It asks only if the input is a terminal, so a script or a test never hangs on one that it happens to have.

**Cost.** Asking needs `/bin/sh` and `stty`.

**Test.** `PassphraseTest.itIsAskedForAtATerminalThoughTheOutputIsKept`.
