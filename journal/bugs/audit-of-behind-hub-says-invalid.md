# An audit at a hub that was behind called a sound proof invalid

**Found by** a tester's script, `audit-of-behind-hub-says-invalid`.

**How it showed.** `verify --audit` said INVALID if the hub held another branch of a restored unit, or lacked the pinned roster.

**Cause.** Any branch of at least the same length passed for a claim to the file's. The hub's provisional reply to the challenge was held to the pin.

**Fix.** A hub has claimed an entry only if one of its own has it as a prefix. A provisional reply is not held to the pin. Both cases exit with 3.

**Test.** `VerdictTest.aHubThatHasOnlyALongerBranchDoesNotMakeAProofInvalid` and `aHubThatIsBehindThePinDoesNotMakeAProofInvalid`.

**Cost.** The prefix is the hub's word. A hub that signed no part of the file can lie to get "could not check", as it could by not answering.
