# A bad sector in the mirror stopped renewals and backups

Status: fixed

**Found by** the script `bad-sector-in-mirror-stops-renewals-and-backups`.

**How it showed.** With one unreadable sector in `mirror.proof`, every renewal, `pouch take` and `backup` failed, and an override passed the mirror's closure with no word.

**Cause.** Only wrong bytes counted as damage, and each renewal read the old file first. An override took a failure to read for no mirror.

**Fix.** A file that cannot be read is damaged, and the next renewal replaces it. A backup has an empty one in its place. Until it is mended, an override needs `--despite` for each key in its scope.

**Cost.** As with other damage, the renewal cannot check that the new edition is no older than the lost one.

**Test.** `MirrorModelTest.oneThatCannotBeReadIsUnknownUntilARenewalMendsIt`. The backup was tried only on a real disk with a bad sector.
