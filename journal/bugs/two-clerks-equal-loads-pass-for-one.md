# Two clerks' equal loads passed for one

**Found by** `ClerksModelTest`, in 24 of its first 400 stories of clerks with no hub.

**How it showed.** Each clerk added 100 of water to her copy, under her own waybill. One was lost, with no doubt.

**Cause.** Rival versions disagreed only if their sums did. With no `--name-by`, the two were even one version.

**Fix.** Rivals are compared by their rows' names and citations, and a version's hash covers the citations. With `--hub`, a row that takes the place of an equal one is listed.

**Test.** `CitedLoadsTest.twoClerksEqualLoadsAreNotTakenForOne`.

**Left.** With no hub and nothing cited, the two files give the same records as one file that both clerks have.
