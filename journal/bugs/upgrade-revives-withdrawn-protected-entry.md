# An upgrade brought back withdrawn entries of a protected list

**Found by** a tester, with the script `upgrade-revives-withdrawn-protected-entry`.

**How it showed.** 0.4.0 imported a protected `log` sheet, and an entry was superseded. After the upgrade, the next version brought the entry back with no doubt.

**Cause.** Hubs tell a repeated entry by its name. 0.4.0 made that from 16 bits of a keyed tag, and this release makes it from 64.

**Fix.** An import also works out the name that 0.4.0 would give, and keeps it if the outbox or the hub has it.

**Test.** `launch/upgrade/protected.test.mjs`, "a protected entry keeps the name".

**Cost.** A new entry takes the name of an old one with the same key and time in 1 of 65,536 pairs, as it did in 0.4.0. If the outbox has dropped the last version, the import [asks for `--hub`](dropped-outbox-revives-withdrawn-protected-entry.md).
