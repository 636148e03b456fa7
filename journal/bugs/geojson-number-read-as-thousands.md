# The JSON number 2.125 counts as 2125

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** Under `add` with `--thousands .`.

**Cause.** The amount was read from the property's text, whatever its type.

**Fix.** `Row.whole` lets a feature apply the mark to strings alone.

**Test.** `CheckedRowsTest.theMarkBetweenThousandsIsNoPartOfAJsonNumber`. The script
`geojson-number-read-as-thousands` now exits with 0.
