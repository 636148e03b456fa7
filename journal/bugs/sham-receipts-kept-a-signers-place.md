# A receipt for something else kept a hub among the chosen signers

Status: fixed

**Found by** a review of `HubNode`.

**How it showed.** It was not seen in a run. A lying hub could answer each bundle with a receipt for another manifest, or under another hub's id,
and so take one of the spare places among an origin's signers. That could cost time, but no answer.

**Cause.** The hub was credited by the bundle's counter alone, before the receipt was looked at.

**Fix.** `SignerChoice` compares the manifest, and credits no suspect.

**Test.** `SignerChoiceTest.signersWhoseReceiptsAreForSomethingElseAreReplaced` and `aSuspectTakesNoSignersPlace`.
