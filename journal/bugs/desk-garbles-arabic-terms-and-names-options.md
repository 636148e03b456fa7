# The desk garbled Arabic terms, and gave advice for the command line

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** `supply:d3/ماء=25` was drawn with its amount before its key. `١٠` and `1,000` were refused as "not KIND:KEY=N". Refusals named options such as `--taken-by`. Cancelling one of two units' trucks under a ref put the stock in doubt with no word of that.

**Cause.** A term was set apart as a whole, so the digits after an Arabic word joined its run. The rest was the unit's text, passed on.

**Fix.** Each right-to-left run in a term or a sentence is set apart. Digits of any script are read in amounts and comparisons. A separator is refused at the field, since `1,000` is one to some readers. The page names its own fields, and warns of the doubt. A waiver that was typed for one ref is cleared when the ref changes.

**Cost.** The page knows five phrases of the unit's. The desk still cannot count, so that doubt is settled with `muster count`.

**Test.** `desk.test.mjs`: "a take in Arabic keeps its order". `desk-cut-off.test.mjs`: "cancelling one of two units' trucks".
