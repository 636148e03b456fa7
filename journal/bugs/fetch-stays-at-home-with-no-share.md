# `fetch` stayed at a home with no share, when the photo could be read but was no longer saved

**Found by** a test of the fix for [reader-stays-at-cut-off-home](reader-stays-at-cut-off-home.md).

**How it showed.** The home was cut off and one of two holders had died. `fetch -o` said that no hub in reach had a share.

**Cause.** Only "saved" passed for a good status, so the home's answer stood.

**Fix.** A fetch seeks a hub with enough shares to read.

**Test.** `MovingReadersTest.aPhotoIsFetchedElsewhereWhileTheHomeIsCutOff`.

**Cost.** None.
