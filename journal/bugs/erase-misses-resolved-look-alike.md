# `erase` misses a look-alike key that was resolved

**Found by** the script `privacy/erase-misses-resolved-look-alike`.

**How it showed.** After `erase --look-alikes` of `C-17`, the name was still read under `c-17`.

**Cause.** It took look-alikes from the key's doubts, which leave out superseded records.

**Fix.** It reads the kind's whole history, and folds each key. A new signed query would have been quicker, but older hubs could not answer it.

**Test.** `EraseTest.aLookAlikeThatWasSettledIsFoundAndAPlainRecordIsNotCalledErased`.

**Cost.** `erase` takes as long as listing the kind. A settled record whose kind and key are both spelt otherwise is still missed.
