# A key with a passphrase is still on the disk in the clear

Status: fixed

**Found by** a review of 0.5.0, with the script `passphrase-leaves-plain-key-on-disk`.

**How it showed.** After the guide's steps for a recovery key, a search of the stick's blocks found that key.

**Cause.** `keygen` could only write a plain key. `roster passphrase` then renamed a locked file over it, which frees a block and does not clear it.

**Fix.** `keygen` takes `--ask-passphrase` and `--new-passphrase-file`, and the guide uses the first. `roster passphrase` overwrites the old file once the new one is durable. It leaves a file that has a second name, since that may be a backup. Flash memory may keep an overwritten block, and the command says so.

**Cost.** Two options.

**Test.** `PassphraseTest.norIsARecoveryKey` and `thePlainFileIsOverwrittenUnlessItIsAlsoABackup`.
