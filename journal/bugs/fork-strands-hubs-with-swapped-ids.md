# A fork stranded hubs that both branches had enrolled

**Found by** a tester, with the script `fork-strands-hubs-with-swapped-ids`, at 70ec57b1.

**How it showed.** Two branches added the same two hubs in opposite order. `resolve-fork --force` demanded no export, and a photo that only those hubs had could not be fetched. An export older than the photo also passed [the guard](fork-strands-hubs-with-shares.md).

**Cause.** `StrandedHubs` compared only keys, though a hub serves only under its own id. It asked only for an export's epoch.

**Fix.** It compares ids too. If `--hub` is a stranded hub, the exports must reach as far in each unit's log as that hub does.

**Test.** `AttachmentsTest.hubsThatAForkWouldStrandMustBeExportedFirst`.

**Cost.** Writing to those hubs must stop before the export. Without such a `--hub`, the command cannot know that an export is old, and only says to ingest one made after the last write.
