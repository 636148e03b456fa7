# A unit wrote to its folder after it had closed

Status: fixed

**Found by** the script `cut-off-hub-keeps-every-photo-in-memory`, which gave no verdict on a very busy machine. It deletes each unit's data once `close` has returned, and one folder of 1,500 was "not empty".

**How it showed.** Only so. It could have been worse: `close` also frees the folder's lock, so a late note of what hubs had accepted could have met another process that had opened the folder.

**Cause.** `close` told the unit's threads to stop, and did not wait for them. By reading, the likeliest writer is the syncing thread, which sets room aside after it has noted an acceptance, just when the app learns of that acceptance and closes.

**Fix.** `close` waits until those threads have ended, and until no event is being handled. A listener that closes its own unit is handling one, so it does not wait.

**Cost.** `close` can take as long as the sync that is under way.

**Test.** `EmbeddedFaultsTest.theFolderIsNotFreeWhileOneOfTheUnitsThreadsCouldStillWrite`.
