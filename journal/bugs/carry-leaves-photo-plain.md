# A carried record was sealed, and its photo was not

Status: fixed, before any release

**Found by** an independent check of sealing.

**How it shows.** A unit queued a plain record with a photo, and the kind was then sealed. Its successor's `carry` encrypted the value, so the record showed as sealed, but `grep` found the photo in the hubs' shares.

**Cause.** The files of every copy were left as they were, since some are saved and gone.

**Fix.** A copy's file is encrypted whenever the unit still has it, and a successor encrypts it as it takes it over.

**Tests.** `SealedKindsTest.aSuccessorCarriesWhatItCannotReadAndSealsWhatWasPlain`.
