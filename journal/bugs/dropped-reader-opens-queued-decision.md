# A queued decision escaped late protection

Status: fixed in part

**Found by** a tester, with the script `dropped-reader-opens-queued-decision`.

**How it showed.** An override that was queued before its kind was sealed reached hubs with the name that it required. A reader who was dropped from the second of two sealed kinds opened a decision on both.

**Cause.** Late protection went by a record's own kind and key, and never learned which kinds a decision judges.

**Fix.** `DecisionProtection` reads the requirements and the proof of a plain or erasable decision, and applies the rule of `decide` with the present roster. A unit may be unable to open a sealed one,
so that names its kinds and their keys in a clear field, `sealed_for`. Each kind whose key has changed adds a seal. Choosing one key was no option: two kinds may now have readers of which neither set holds the other,
and a refusal would stop the whole log. Links and exports both pass this test.

**Tests.** `AwayUnitTest.aQueuedDecisionIsSealedAsTheKindThatItJudges` and `aReaderDroppedFromEitherKindCannotOpenAQueuedDecision`. No test has a forked roster.

**Cost.** The names of the judged kinds are in the clear. A unit checks the proof of an unsealed decision on a protected kind again when it sends it.

**What is left.** A decision that 0.4.0 sealed has no `sealed_for`, so it follows only the kind of its key. The parts of a proof of over 1 MiB stay plain, with any queued reports that the decision counted.
A decision that would grow past 1 MiB is sent as it is.
