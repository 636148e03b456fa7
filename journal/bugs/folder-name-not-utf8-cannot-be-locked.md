# A node does not start if its folder's name is not UTF-8 in its locale

Status: fixed

Kind: Stop. A lead of the independent test of units and imports. New since 0.2.

**How it showed.** `muster append` failed with "Cannot lock ...: error 2" in four cases of four, and 0.2 in none. The folder was `café`,
in Latin-1 or UTF-8 under a Latin-1 locale, or behind a symbolic link under a locale that cannot spell it.

**Cause.** `HandleLock` gave the C library the path's text in UTF-8, which is not the bytes of its name. `KernelCache` did the same.

**Fix.** `Libc.path` takes the bytes from the path's URI. Encoding the text in the locale's charset would not mend the cases with a link,
where the text has already lost them.

**Test.** `LibcTest`, whose two cases were seen to fail without the fix. All four commands now queue their record.
