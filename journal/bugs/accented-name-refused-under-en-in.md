# An accented file name was refused under a locale such as `en_IN` that is not installed

**Found by** a test of the fix for [no locale](accented-photo-name-refused-with-no-locale.md). Release 0.4.0 has it too.

**Cause.** The launcher went by the locale's name, and some UTF-8 locales do not say so in theirs.

**Fix.** For any other name, it asks `locale charmap`.

**Test.** `launch/test/machines.test.mjs`.

**Cost.** One more short process under those locales.
