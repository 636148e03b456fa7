# A file of a few bytes is served only after every record is read

Status: fixed

**Found by** a tester's script, `short-file-needs-every-record`. Release 0.4.0 does not have it.

**How it shows.** Once any kind is protected, the first request for a file of under 8 bytes makes a hub read its whole store, which took 1.3 s for a million records. A damaged record that no peer can mend makes each such request fail.

**Cause.** [The fix for short files that collide](tiny-protected-files-collide.md) looks for every record that lists the hash, and nothing indexes those. It was kept, since the old bug gave another file's bytes.

**Fix.** The search is gone, since [it could not give the right answer anyway](tiny-protected-files-collide.md#the-search-was-the-wrong-mechanism). An index of short files would have had the same blind spot.

**Test.** `ShortFilesTest`, in which the refusal comes with only one record that lists the hash.
