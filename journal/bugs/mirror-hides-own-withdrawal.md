# A mirror did not show that its unit had withdrawn a report

Status: fixed

**Found by** the script `mirror-hides-own-withdrawal`, and a trial of the desk.

**How it showed.** A unit with no link moved its report from R12 to R21. The mirror went on showing R12 open, with no word. The desk likewise found a truck that it had just cancelled as a standing go.

**Cause.** Only later records on the very keys of the question were listed.

**Fix.** The answer also lists the kind's later records that supersede one of its rows, have another spelling of the key, or are a new version of a sheet. `withdrawn` has the ids that any later record supersedes. A record of another kind is not listed, since the reader may not be allowed to see it.

**Cost.** A running unit keeps its later reports of the mirrored kinds in memory, and not only those of the mirrored prefixes.

**Test.** `MirrorModelTest.whatItsUnitHasSinceWithdrawnIsNamed`, and `desk.test.mjs`.
