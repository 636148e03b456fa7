# The changelog lacks the 406 that a reader of abridged values now gets

Status: fixed

**Found by** the independent test of upgrades.

**How it showed.** A program that followed 0.2's manual got 406 for a page with a value of over 4 MiB, once the hub was upgraded. No step named that.

**Cause.** [The fix that brought it](old-query-blanks-reports.md) noted the cost in the journal alone. Three changes to public Java types, which no manual or example used, were missing too.

**Fix.** The changelog has both. The 406 stays: a hub cannot tell such a program from one of 0.1, which would print blanks under `complete`. So the script that showed it, which asks for a 200, still exits with 1.

**Test.** None. `WideRowTest` holds the behaviour.
