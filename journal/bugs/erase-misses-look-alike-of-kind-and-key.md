# `erase` misses a resolved look-alike whose kind and key both differ

**Found by** the fixing of [the case where only the key differs](erase-misses-resolved-look-alike.md). A tester's script, `erased-misses-plain-record-of-look-alike-kind`, found the second case too.

**How it showed.** Such a record could still be read after `erase --look-alikes`. Likewise `erased` said "Erased" though `PATIENT:C-2` had a plain record, when asked about `patient:C-2`.

**Cause.** Both read only the history of the kind as it was typed. `erased` also took any failure of that read for having found nothing.

**Fix.** Both list the hub's kinds, and read each spelling. Only a token that may not read the kind lets `erased` go on without looking, and it says so.

**Test.** `EraseTest.soIsOneWhoseKindIsSpeltOtherwiseToo`.

**Cost.** One more request.
