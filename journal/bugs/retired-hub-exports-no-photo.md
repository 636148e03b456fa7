# A retired hub exported none of its photos

**Found by.** A tester, with the script `saved/retired-hub-exports-no-photo`.

**How it showed.** Once it had the roster that retired it, it said that no hub had a share of files that lay whole on its disk.

**Cause.** Only the signatures of hubs in service led to a coding.

**Fix.** `CodingSearch` also tries the hub's own shares, with no signer.

**Test.** `ExportFaultsTest.aRetiredHubExportsThePhotosOnItsOwnDisk`.

**Cost.** None.
