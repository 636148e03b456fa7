# `N.A.` passed for a waybill number

Status: fixed

**Found by** a tester, with the script `dotted-placeholder-waybill-swallows-delivery`.

**How it showed.** Two deliveries of 100 under `N.A.`, `N/A.` or `000` came to 100, in no doubt.

**Cause.** The pattern for placeholders allowed no punctuation, and one zero.

**Fix.** It allows punctuation around a word and between initials, and any run of zeros.

**Test.** `SubmissionsTest.deliveriesWithAPlaceholderForAWaybillAllCount`.

**Cost.** `import --name-by` refuses these too.

**A word that is not on the list,** such as `pending` or `aucun`, was still a name, and swallowed the second truck. No list can have them all. [Version 3](../third-query-version.md) turns the test round:
a name pairs two loads in silence only if it is plainly a serial number. The first cases of `waybills.txt` show it.
