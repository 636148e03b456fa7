# `erase HUB -o` replaced a backup or a key

Status: fixed

**Found by** a trial of the operator's tools, on real processes.

**How it showed.** With `-o` naming an export or the recovery key, the command replaced it with a request to erase, and exited with 0.

**Cause.** [The rule for output files](output-overwrites-a-key.md) had been put in the commands that write proofs, tokens and exports, and this one was missed. Going through every writer of a `NewFile` showed one more, `device add --qr`.

**Fix.** Both replace only a file of their own sort.

**Test.** `OutputFilesTest`.
