# `resolve` cannot end the doubt of a `set` repeat on a key that has only a sum

Status: fixed

**Found by** an independent test of the fixes to decisions, at 4975f2df. It came with 451159ab; 0.2 gives a go.

**How it showed.** A restored unit used an id again, for a stocktake of a key that had a sum. `resolve` exited with 0 three times, the doubt `reused_id` stayed, and no take could go.

**Cause.** On a key with both a sum and a `set` value, `resolve` settles one and leaves the other's records alone. It left those of the other op alone even where they gave no value.

**Fix.** They are left alone only if the key has a value of that op. The mirror case, an `add` repeat on a `set` key, would have given the key a sum as well. It now settles the `set`.

**Test.** `RepeatOfAnotherOpTest`, both of whose cases were seen to fail without the fix. The script exits with 0.
