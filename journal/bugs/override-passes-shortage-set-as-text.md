# An override passed a shortage that was set as text

Status: fixed

**Found by** a tester's script, `override-passes-shortage-set-as-text`.

**How it showed.** The stock was `set` to the text `"10"`, as an import writes it, or to 10.5. An override took 500 with no `--despite`.

**Cause.** The check had its own pattern for a whole number.

**Fix.** It reads an amount as totals do, with `Scalars.amount`.

**What it cost.** Nothing.

**Test.** `OverrideModelTest.stockUnderAnySpellingOrAsASetValueStopsALargerTake` now writes all three forms.
