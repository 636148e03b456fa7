# Signing, `roster update` and `join` drop the pin in a folder's `trust.json`

Status: fixed

**Found by** the independent test of the operator's tools at f41f734, as a lead.

**How it showed.** The file was written again with the cluster id alone, so `verify` with it would pass a retired roster once more.

**Fix.** A file that already names the cluster is left as it is.

**Test.** `SigningTest.aPinInAFoldersTrustFileOutlastsItsCommands`, which failed without the fix.
