# An export breaks off at rot that the hub had yet to find

Status: fixed

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** After 3,000 flipped bytes in 550 MB, two exports a minute apart failed with "broke off (null)". With 1,000 in 180 MB, two in a row failed too.

**Cause.** A read that meets rot has the hub mend it, but the export gave up at once. Each try found only the first bad record, and the scrubber takes hours.

**Fix.** `PatientReader` waits up to 20 s for each good copy. Meanwhile it reads ahead, so that the hub learns of later rot and fetches many copies in one pull.
If no copy comes, the export still fails, and the next try says that the hub is damaged.

**Test.** `BackupTest.anExportThatComesUponRotWaitsForGoodCopies`, which failed without the fix.
