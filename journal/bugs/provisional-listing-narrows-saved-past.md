# A provisional listing cuts off saved records

**Found by** a tester's script, `provisional-listing-narrows-saved-past`.

**How it showed.** `roster set --seen` took a listing from a hub that was behind, and 400 issued crates became denied.

**Cause.** Only a hub was checked for being complete, not a file.

**Fix.** Such a file is refused, unless `--keep` gives the cut-off.

**Test.** `GrantCommandsTest.aProvisionalListingSetsNoCutOff`.

**Cost.** Nothing.
