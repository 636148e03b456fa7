# `erase` did not name a decision that spelt the key otherwise

Status: fixed

**Found by** an independent test of the operator's tools, with a script of this name.

**How it showed.** A dispatcher required `person:p2:name=…` of the key `P2`. The name outlived the erasure, in the decision.

**Cause.** Terms were compared with the key exactly.

**Fix.** They are compared as look-alikes are.

**Cost.** None.

**Test.** `EraseTest.aPlainBlobAndADecisionInAnotherSpellingAreNotPassedOver`.
