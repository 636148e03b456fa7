# A carry over HTTP said nothing of a photo that it could not carry

Status: fixed

**Found by** a tester's script, `carry-over-http-hides-lost-photo`.

**How it showed.** `POST /v1/carry` answered 200 with no note, though an unsent photo was damaged and was left behind. It also answered before the sound photos were saved.

**Cause.** The command and the route each finished a carry by themselves, and only the command had been taught about attachments.

**Fix.** `SuccessorCarry` gives the note itself, so Java programs get it too. The route waits for attachments as `/v1/append` does, and answers 202 if one is unsaved or lacking.

**Test.** `DispatchApiTest.aCarryWaitsForSoundPhotosAndNamesADamagedOne`.

**Cost.** The route may take longer, within its `wait`.
