# Resolving a fork stranded the only hubs with some shares

**Found by** a reading of the manual, which only advised an export. Its test reproduces it.

**How it showed.** Both branches added hubs, and a photo was saved by those of the branch that was then abandoned. `resolve-fork --force --hub` signed, although no hub that was left had a share.

**Cause.** A hub whose id the kept branch has given to another cannot be retired, so it takes no part in the hand-over.

**Fix.** If that holds for more than `f` hubs, the command needs an export made under their epoch, or `--give-up`. Enrolling them under new ids was rejected, since a hub's store and all that it has signed are bound to its id.

**Test.** `AttachmentsTest.hubsThatAForkWouldStrandMustBeExportedFirst`.

**Cost.** If those hubs never ran, the operator must say so with `--give-up`. An export does not name its hub, so one from a hub that the branch had retired passes too.
