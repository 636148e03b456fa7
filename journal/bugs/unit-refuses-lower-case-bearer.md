# A unit's API refused `bearer` in lower case

Status: fixed

Found by the independent test of readers at f41f734, as a lead.

**How it showed.** It was read in the code. The same lead says that the unit's OpenAPI file lacks `/v1/records`.
That is no bug: like `/v1/log`, the path is how Muster's own commands reach a running unit, and is not offered
to apps.

**Cause.** The whole header was compared as bytes.

**Fix.** The scheme is compared in any case, as at a hub.

**Test.** `WriteCommandsTest.aRunningUnitServesAppsAndOtherCommands`. It fails without the fix.

**Cost.** None.
