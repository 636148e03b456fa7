# An override passed the unit's own sealed closure

Status: fixed

**Found by** the script `override-passes-own-sealed-closure`.

**How it showed.** With no hub, a reader of a sealed kind passed its own closure in that kind.

**Cause.** Only erasable records were opened, and a report that stayed shut spoke against nothing.

**Fix.** The unit opens its own records with its own key. A report that does not open needs `--despite`.

**Cost.** A requirement on a hidden field needs `--despite` at a unit that is no reader, and with no hub if another unit wrote the report.

**Test.** `OverrideModelTest`.
