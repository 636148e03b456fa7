# An order left a person's records under other spellings readable

Status: fixed, before any release

**Found by** an independent check of erasure.

**How it shows.** With `cas` erasable, units also encrypt `Cas`. An order for `cas:C-17`, or an expiry of `cas`, left `Cas:C-17` and `cas:c-17` readable. `erased` said that all was done, and nothing named them.

**Cause.** Protections matched a kind in any letter case, and orders matched its bytes.

**Fix.** Orders match a kind with the function that protections use. Keys still match exactly: case numbers such as `a1` and `A1` may be two people, and an erasure cannot be undone.
So `erase` asks the hub for the keys that look alike, and stops until the user says whether they go too.

**Tests.** `EraseTest.otherSpellingsOfTheKindAreErasedAndThoseOfTheKeyMustBeDecided`.
