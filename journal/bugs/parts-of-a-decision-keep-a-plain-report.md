# The parts of a large decision keep a report that is then sealed

Status: fixed for decisions that this release makes, and open for those that an earlier one queued

**Found by** reading, during [the fix for the ids in such parts](decision-keeps-root-of-unsent-log.md). A test with a real unit and hubs confirmed it, on a decision that the test had split by hand.

**How it shows.** A decision stores its dispatcher's own reports that other hubs do not hold yet. If its proof has over about 1 MB, that lies in further records, its parts. The reports' kind is sealed while all are queued. The reports and the decision are then encrypted, and the parts reach the hubs with the reports in the clear.

**Cause.** Only a decision's own record is ever encrypted. The parts were taken to hold only what hubs have.

**Fix.** A decision counts queued reports only if they and its proof come to half a record at most, so they never lie in a part. Otherwise it waits until hubs hold them, as it does for over 4 MiB of any records. Bare amounts are not limited, since no protection hides them.

**What is left.** A decision in parts that 0.5.0 or an earlier release queued. To encrypt its parts, every checker must open them, the hash in each part's value must go, and a part must follow its decision through later seals. That is a new format, and was not built. To drop the parts would leave a truck's decision with no proof.

**Test.** `LaterRecordsTest.queuedReportsCountOnlyIfTheyStayOutOfThePartsOfAProof`. `AwayUnitTest.norDoThePartsOfADecisionKeepAReportThatIsThenSealed` is expected to fail.
