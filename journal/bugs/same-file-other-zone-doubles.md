# The very same file doubles a sum with no doubt, if the second unit gives another `--zone` or no `--time`

Status: fixed

Kind: wrong. Found by an independent test of sums, at 5864025a. Plain use. It is not the known issue, which is a copy whose rows have changed.

**Promise.** importing.md: "If two units add the same file ... The keys that both have are in doubt. Rows are compared in all their cells."

**How it shows.** u0 imports a sheet of dated waybills with `--time date`. u1 imports the same bytes with `--time date --zone Asia/Kathmandu`
(argument `time`: with no `--time`). 500 becomes 1,000, `complete`, no doubt, and a take of 900 is a go.

**Cause.** Both the content and the sample's marks come from `Fingerprint.rows`, which hashes the record with its parsed time as well as the cells.

**Control.** The same options at both: `imported_twice`, no go.

**Fix.** A row's mark no longer covers its parsed time, only its kind, key, amount and cells. The import's id is as it was, so that earlier imports
are known again. [Respelt dates](respelt-copy-at-another-unit.md) had the same cause: the mark covered more than what a row says.

**Test.** `ImportHistoryTest.theSameFileReadInAnotherZoneAtAnotherUnitIsInDoubt`.
