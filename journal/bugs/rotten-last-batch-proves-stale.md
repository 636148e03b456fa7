# One rotten bit in the last batch gives a stale `complete`

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** The batch had a sector of zeros in an attachment, so it passed for torn, and was dropped although
the hub had signed for it.

**Cause.** `synced` lagged by a second, and past it a guess told a tear from rot.

**Fix.** The committer syncs `synced` before it reports a batch durable. What lies past it was never signed for, and
what lies before is never torn. The other option, to be in doubt about every dropped batch, would leave many hubs
lost after one power cut, and would still miss a file that had lost its end.

**Test.** `StoreDamageTest.rotInTheLastBatchIsNotTakenForATearThoughItHasASectorOfZeros`. The script
`rotten-last-batch-proves-stale` now exits with 0.

**Cost.** A second sync for each batch.
