# `audit` held an override past an imported closure

Status: fixed

**Found by** the script `audit-holds-override-past-imported-closure`.

**How it showed.** A sheet with an earlier closure was imported after the override. The audit said HELD.

**Cause.** Rows count only with the record that ends their import, which is dated at the import. Both frontiers that were compared stopped just before it, so both had the row as void.

**Fix.** [The review now looks for what its frontier lacks](../held-needs-evidence.md). A row is late if its import ends after the cut.

**Test.** `AuditModelTest.aRowCountsThoughItsSheetIsImportedAfterTheOverride`.
