# A reader sought attachments only at its cut-off home

**Found by** a test of the real system. Release 0.4.0 has it too.

**How it showed.** With a cluster token, `query` moved to a complete hub and listed a saved photo. `fetch` called it not saved, and `export` left it out.

**Cause.** Only labelled reads looked for a better hub. For an attachment's status, any answer won.

**Fix.** A status that is not "saved" asks more hubs, and the client stays with one that says it is. A fetch asks for the status first.

**Test.** `MovingReadersTest.aPhotoIsFetchedElsewhereWhileTheHomeIsCutOff`.

**Cost.** With a cluster token, one more request for each file, and up to four more for one that is not saved.
