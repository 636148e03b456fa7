# A checked exception from a listener still makes appends hang

Status: fixed

Kind: stop. **Found by** an independent test of the latest fixes, as a gap in
[listener-exception-hangs-appends](listener-exception-hangs-appends.md).

**How it showed.** As there, with a listener that throws a checked exception, as one in Kotlin may.

**Cause.** Both new catches named only unchecked exceptions and errors.

**Fix.** They take any `Throwable`.

**Test.** `EmbeddedFaultsTest` now throws a checked exception. Both of its tests were seen to fail without the fix, and the script exits with 0.
