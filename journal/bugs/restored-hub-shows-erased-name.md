# A restored hub shows an erased name

**Found by** the script `privacy/restored-hub-shows-erased-name`.

**How it showed.** While it was lost, it refused `/v1/keys`, but opened the record for queries, changes and attachments.

**Cause.** Only that one route asked whether the hub was lost.

**Fix.** A hub's `KeyReader` is made from its view, and gives no key while that is lost. Pages leave their records unopened.

**Test.** `EraseTest.aRestoredHubOpensNothingWhileItIsLostAndDropsItsOldTokens`.

**Cost.** Erasable kinds cannot be read at a lost hub. Its export still has the keys, since it may be the last copy.
