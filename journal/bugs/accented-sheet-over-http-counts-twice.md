# An accent in a URL made another sheet

**Found by** the script `accented-sheet-over-http-counts-twice`.

**How it showed.** `sheet=dépôt` sent by curl was stored as `dÃ©pÃ´t`, so the next version counted beside it.

**Cause.** The unit read its URLs leniently. Only hubs refused raw bytes and escapes that are not UTF-8, and only hubs kept a `;` in a value.

**Fix.** Hubs and units share `RequestTarget`.

**Test.** `ImportTest.anAppImportsThroughARunningUnit`.

**Cost.** A program must percent-encode such names, and join parameters with `&`.
