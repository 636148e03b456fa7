# A count that included a ref subtracted its take again

**Found by** a tester's script, `count-includes-ref-subtracts-take-twice`.

**How it showed.** TRUCK-17 leaves with 100 during a stocktake. The clerk counts 400, with `--includes TRUCK-17 --rest-later`. The sum is 300, with no doubt.

**Cause.** A take's request id is a hash of its ref, so the text passed for a waybill that nobody had typed in yet.

**Fix.** The count includes the record id of each take under that ref that the hub shows. A text that also names another record is refused.
To work the request id out with no hub would be simpler, but would swallow a later truck whose ref is an included waybill's number. With no `--rest-later`, the take still crosses the count, and is in doubt.

**Test.** `RefsTest`.

**Cost.** One more pass over the sum's history, for `--includes` with `--rest-later`.
