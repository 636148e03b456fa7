# The file of a replacement that 0.1 made is refused when it is run again

Status: fixed

**Found by** the upgrade test from 0.1, before any release had it.

**How it showed.** The unchanged file was called a version of its own import, where 0.3 said that it was already imported.

**Cause.** The new importer took an old import's content from the start of its id. 0.1 hashed the replaced import into all of a replacement's id.

**Fix.** The content comes from the import's note, if it has one.

**Test.** `OldImportsTest.andItsFileIsKnownWhenItIsRunAgain`.
