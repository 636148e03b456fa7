# A key on a file system with no permissions is readable by all, with no word

Status: fixed

**Found by** the review of 0.3, as a lead.

**Cause.** A key was made with mode 0600, and nobody looked whether that held. A copy through a stick or an archive opens it too.

**Fix.** Each read or write of a key looks. A key that all can read is closed again, and where that has no effect a warning says so.
It is not refused, since an authority's key on a stick is ordinary.

**Test.** `NodeFolderAccessTest.aKeyThatACopyOpenedToAllIsClosedAgain`. The warning has no test, as it needs such a file system.
