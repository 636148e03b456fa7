# A unit with a new key undid the import of another file

Status: fixed

**Found by.** A tester of [the fix that lets a new key undo](successor-cannot-undo-protected-import.md). No release had the bug.

**How it showed.** `import --undo` of a protected file that was never imported took back that of a file in another folder, with the same name, time and keys.

**Cause.** Hidden cells cannot be compared across keys, and the paths were not compared.

**Fix.** The path must agree too. Otherwise the refusal names the import and asks for `--replaces`.

**Test.** `ProtectedImportsTest.aSuccessorAsksForTheIdIfTheFileIsInAnotherFolder`.

**Cost.** After a new key, the undo of a protected file that has moved needs `--replaces`.
