# `install` deleted the operator's files

Status: fixed

**Found by** the script `install-deletes-files-in-opt-muster`.

**How it showed.** An upgrade deleted a backup, and the service's own certificate and key, which lay in `/opt/muster`. It exited with 0.

**Cause.** It swapped the whole folder for a new one, and deleted the old. It also deleted any `/opt/muster.old`, `/opt/muster.new` and `/usr/local/bin/muster`.

**Fix.** It deletes nothing but a link in `/usr/local/bin`. It writes each file of the release under a draft name, syncs them all, and renames each into place. Moving strangers into a new folder was the other way, but that fails for a mount point, and a kill halfway strands them.

**Cost.** The swap is no longer one step. A kill during the renames leaves files of two releases until `install` is run again. Pages that a later release drops stay in `docs/`.

**Test.** `InstallTest.anInstallDeletesNothingOfTheOperatorsAndTakesADiskOnData`.
