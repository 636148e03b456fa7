# A queued decision escaped late protection

Status: fixed

**Found by** a tester, with the script `dropped-reader-opens-queued-decision`.

**How it showed.** An override that was queued before its kind was sealed reached hubs with the name that it required. A reader who was dropped from the second of two sealed kinds opened a decision on both.

**Cause.** Late protection went by a record's own kind and key, and never learned which kinds a decision judges.

**Fix.** `DecisionProtection` reads the requirements and the proof of a plain or erasable decision, and applies the rule of `decide` with the present roster. A unit may be unable to open a sealed one,
so that names its kinds and their keys in a clear field, `sealed_for`. Each kind whose key has changed adds a seal. Choosing one key was no option: two kinds may now have readers of which neither set holds the other,
and a refusal would stop the whole log. Links and exports both pass this test.

**Tests.** `AwayUnitTest.aQueuedDecisionIsSealedAsTheKindThatItJudges` and `aReaderDroppedFromEitherKindCannotOpenAQueuedDecision`. No test has a forked roster.

**Cost.** The names of the judged kinds are in the clear. A unit checks the proof of an unsealed decision on a protected kind again when it sends it.

**Three more cases.**

| Case | State | Test in `AwayUnitTest` |
|---|---|---|
| 0.4.0 sealed it, with no `sealed_for` | Fixed for a dropped reader. The unit opens it if it may. If not, it watches each kind that all readers of its key could once read, which may shut out a reader needlessly | `norOneThatAnOldReleaseSealed` |
| It would grow past 1 MiB, and went out plain | Fixed. Encryption repeats the clear fields, and twelve long takes passed the room that was left. A decision now leaves room for its value twice | `aDecisionLeavesRoomForItsEncryption` |
| The parts of a large proof stay plain, with its queued reports | No leak. Encrypting the parts was built and taken out again, since no test could put an unsent report there. A read waits until its hub has them | `aProofHasNoQueuedReportThatNoHubHasTaken` |

**The last case.** A decision that 0.4.0 sealed missed the later sealing of a kind that was plain, if its unit may not read it. Nothing that the unit can read says which kinds it judges.
It is now sealed again for each kind that was first sealed after its own key was made. That was once rejected, since it may hide the decision from rightful readers. But the authority can mend that, by making one of them a reader of both kinds,
and nobody can take back a leak. Its ref, verdict and takes stay in the clear. `aKindThatIsSealedLaterAlsoCoversSuchADecision` was expected to fail. Units of 0.4.0, which sent such a decision as it was, can no longer link.
