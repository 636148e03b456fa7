# A part of a submission was told 202 while nothing was saved

Status: fixed

**Found by** a review against OpenRosa, in which 202 means that the server has saved the data.

**How it showed.** The unit kept a part marked `*isIncomplete*` in scratch files, which a restart empties, and wrote nothing until the last part. A client that took it at its word could lose the report.

**Fix.** A part is written like any submission that lacks files, and gets 202 only once its records and files are saved. Later parts are late files.

| Other option | Why not |
|---|---|
| Another status | Collect sends the next part only after 201 or 202 |
| Sync the part to the unit's disk | Scratch files are encrypted under a key that is never stored, so that nothing of a sealed form is on the disk. And "saved" means at hubs |

**Test.** `PhoneFaultsTest.aSplitSubmissionIsNotSentUntilEveryFileIsSaved` kills the unit after the first part, and finds the report and its photo.

**Cost.** A unit with no hub takes only the first part, and the phone keeps the rest. Collect splits only at 100 MB or 100 files.
