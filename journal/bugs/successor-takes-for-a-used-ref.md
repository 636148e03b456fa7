# A unit with a new key gave a second go for one ref

Status: fixed

**Found by.** Two testers, while they moved a unit to a new key.

**How it showed.** A ref had taken stock before the cut-off. Asked again, the successor said go and took the stock a second time.

**Cause.** `decide` asked the hub for the ref only in the log of the present key. Only a decision past the cut-off has a copy there.

**Fix.** It asks for each earlier holder of the name too. Those answers list only records that stand, so a take that was cut off blocks nothing.

**Test.** `CarryTest.aRefThatTookStockUnderAnEarlierKeyTakesNoMore`.

**Cost.** A decision that takes stock repeats its searches for each earlier key, and stores their answers. An override with no hub
cannot ask, as at a restored unit.

**Seen with it, and no bug.** The successor's report of a `set` key is contested by its old key's last report. The manual says so, and the
later report wins. One `resolve` ends it for good, as `CarryTest.aReportUnderAnEarlierKeyIsContestedUntilItIsResolvedOnce` shows. To let the
new log win in silence would hide a closure that the old device reported and the new one never saw.
