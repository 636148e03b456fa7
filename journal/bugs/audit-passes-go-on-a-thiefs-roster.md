# An audit passed a go that rested on a thief's roster

Status: fixed

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md). The specification called it a limit, since it "looks exactly like a proof from before the rotation".

**How it showed.** Someone with a replaced authority key can sign a branch of the roster, with hubs of his own, and have them prove any answer. With a dispatcher's key too, he could record a go on that proof. The check that `audit` and `verify` share called it valid, and the JavaScript checker had the same gap.

**Cause.** A short proof only names its roster, so it was looked up among the auditor's branches. A full proof brings its own, which was never compared with them. An honest old roster is a start of a known branch, and a made-up one is not, so the two do not look alike.

**Fix.** In both checkers, a decision is not checked, with exit code 3, unless its proof's roster is the start of a branch that the file has, or continues the one in force. A replaced key cannot continue that. My first rule let it continue any branch, and so the thief's own undone one.

I first put the check where a decision's grounds are decoded. A unit uses that too, to recall what its earlier decisions showed, and would have forgotten closures from before a fork.

**Cost.** An honest decision on a branch that no present hub has seen, or that a rotation or recovery has ousted unsaved, is no longer checked, as one with a short proof already was not.

**Tests.** `MadeUpRosterTest`, which failed without the fix, and `agreement.test.mjs`. `StaleProofTest.anAuditPassesNoGoThatRestsOnARosterWhichAReplacedKeyMadeUp` plays it on real hubs with a short proof, which was right before.
