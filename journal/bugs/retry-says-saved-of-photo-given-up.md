# A retry is told "Saved" of a photo that was given up

Status: fixed

**Found by** the script `phones/retry-says-saved-of-photo-given-up`, on release 0.4.0.

**How it showed.** The unit's copy of an unsent photo rotted, and was deleted. The phone sent it again and got 201, and no hub had it.

**Cause.** A file with no note passed for saved, and a retry's files were thrown away.

**Fix.** 201 needs the unit's evidence that each file is saved. If one is lost, the phone's copy takes its place in the same request.

**Test.** `PhoneReportsModelTest`, whose restores lose unsent files.
