# A sealed photo leaves its plain hash at the unit

Status: fixed

**Found by** the script `phones/sealed-photo-leaves-plain-hash`, on release 0.4.0.

**How it showed.** After an erasure, the unit's note still had the photo's name and SHA-256, beside the casualty's key.

**Cause.** Notes were made from the plain form.

**Fix.** They are made from the stored records, so they cannot have anything hidden. Notes of 0.4.0 are converted and deleted when the gateway starts. Files that wait for the rest of a form had names made from its answers, and now have names under a key in memory.

**Test.** `PhoneStory.checkNotesHideAll`, and `SubmissionsTest.theNotesOfTheLastReleaseStillJoinEditsAndLoseTheirHashes`.
