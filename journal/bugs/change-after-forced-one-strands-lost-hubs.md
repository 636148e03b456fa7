# An ordinary change after a forced one left hubs lost for good

Status: fixed

Found by the script `change-after-forced-one-strands-lost-hubs`, of an independent test of roster changes.

**How it showed.** Two of three hubs lost their disks. A forced change and a fourth hub were submitted in one file, and nothing was saved again.

**Cause.** A loss was excused only while the last epoch was the forced one.

**Fix.** It is excused while the last forced epoch still waits for a sound hub. That alone would be unsafe: a hub that slept since then could excuse a loss long after, and records of later epochs would be missed. So the lost hub must also hold all that the hubs of each later epoch list, but for `b` of them.

**Test.** `HandOverRuleTest.aLossIsExcusedPastALaterChangeOnlyOnceItsHubsAreHeardToo`.

**Cost.** The later change's hubs must run before the forced change takes effect. `SubmissionCheck` still passes any file that has a forced change in it.
