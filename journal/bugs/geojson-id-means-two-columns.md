# `--key id` took keys from two columns of a map

**Found by** the script `geojson-id-means-two-columns`.

**How it showed.** A feature that lacked the property `id` was filed under its serial number.

**Cause.** Each feature decided by itself whether a column was a property or its own member.

**Fix.** The first feature decides for the file, and one that differs is refused.

**Test.** `CheckedRowsTest.aFeaturesOwnIdDoesNotStandInForAPropertyThatOthersHave`.

**Cost.** Nothing.
