# A power cut brings back a trimmed file, with erased keys

Status: fixed

**Found by** the fault simulator, at seed 4001703 with `--granting --erasing`, on 28f8c44c. No release had it.

**Cause.** A unit deletes an outbox file once its records are saved, and syncs the folder only later. A wipe reads the files that are listed, so it
passed over the deleted one and called itself done. A power cut before the next sync could bring that file back with its keys. They then stayed on the disk
until the unit next started.

**Fix.** A wipe syncs the folder in its last step.

**Test.** `OutboxWipeTest.aPowerCutAfterTheWipeBringsBackNoTrimmedFileWithItsKeys`.
