# `install` refused a disk that was mounted on `data`

Status: fixed

**Found by** the script `install-refuses-disk-mounted-on-data`.

**How it showed.** The guide allows that before the first start, but `install`, `join` and `keygen` said that the folder was not empty.

**Cause.** An empty folder could hold `lost+found`, but no `data`.

**Fix.** It may also hold a `data` that is empty in the same sense.

**Test.** `InstallTest.anInstallDeletesNothingOfTheOperatorsAndTakesADiskOnData`.
