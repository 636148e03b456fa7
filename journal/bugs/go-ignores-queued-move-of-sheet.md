# A go ignores a queued move of a sheet to another kind

Status: open

**Found by** the script `sums/go-ignores-queued-move-of-sheet`, on release 0.4.0.

**How it shows.** A unit imports a file as stock by mistake, and then under the right kind with `--replaces`. While that is only queued, the same unit gets a go on the mistaken stock.

**Cause.** `OwnKnowledge.bearsOn` heeds only sheet records of a kind that the decision reads. This one has the new kind.

**Test.** None in the repository.
