# A withdrawn entry of 0.4.0 came back once the outbox had dropped it

Status: fixed, before any release

**Found by** a tester's script, `dropped-outbox-revives-withdrawn-protected-entry`.

**How it showed.** With no `--hub`, the next version of a protected `log` sheet gave every entry a new name, so a superseded one counted again with no doubt.

**Cause.** [The fix for the names of 0.4.0](upgrade-revives-withdrawn-protected-entry.md) looked for them in the outbox, and took their absence for proof that there were none.

**Fix.** If the unit no longer keeps its last version, the import asks for `--hub`.

**Test.** `ProtectedImportsTest.entriesThatMayHaveTheNamesOfAnEarlierReleaseAreLookedForAtTheHub`.

**Cost.** It also asks for a sheet that 0.4.0 never saw, since a description does not say which release named its rows. A mark there would spare those.
