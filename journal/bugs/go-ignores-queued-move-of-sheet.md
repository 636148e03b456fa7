# A go ignored a queued move of a sheet to another kind

**Found by** the script `sums/go-ignores-queued-move-of-sheet`, on release 0.4.0.

**How it showed.** A unit imported a file as stock by mistake, and then under the right kind with `--replaces`. While that was only queued, the same unit got a go on the mistaken stock.

**Cause.** `OwnKnowledge.bearsOn` heeded a record on another key only if it superseded one that the answers named. A sum names no record, and no answer names a sheet record. So a delivery that was moved to another key was missed too.

**Fix.** The test is turned round. Beside a sum, and for any sheet record, a superseded id matters unless the outbox shows it on another key. Asking the hub about the id was weighed, but needs a token for every kind.

**Test.** `OwnKnowledgeTest`.

**Cost.** A go on a sum waits for a queued record that supersedes another unit's, whatever its key. A queued correction of the unit's own record costs a pass over the outbox.
