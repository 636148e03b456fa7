# A lost hub's export has erased keys

**Found by** the fixing of [the same leak in queries](restored-hub-shows-erased-name.md). A search for all code that writes a record with its key then found it in two audit routes too.

**How it showed.** A hub was restored from before an erasure. While it was lost, `/v1/export`, `/v1/audit/records` and `/v1/audit/sample` served the erased records as it held them, with their keys.

**Cause.** The hub had not heard of the erasure, and only routes that open records asked whether it was lost.

**Fix.** If any kind is protected, a lost hub refuses those routes. Leaving the keys out would have given a file that no hub can ingest. Since it may hold the last copy, an admin can still `export --last-copy`.

**Test.** `EraseTest.aLostHubGivesRawRecordsOnlyToAnAdminWhoSaysThatTheyAreTheLastCopy`.

**Cost.** Such a hub is not exported or audited until it has recovered.
