# A GeoJSON file in another encoding merges its keys

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** In windows-1252, the keys Pré and Prè became one.

**Cause.** The JSON parser was given bytes, and replaced those that it could not decode.

**Fix.** Both kinds of table read through `TextFile`, whose decoder is strict. `--encoding` applies to both, so the
refusal has a way out.

**Test.** `CheckedRowsTest.aMapInAnotherEncodingIsNotGarbled`. The script `geojson-not-utf8-garbled` now exits with
0.

**Cost.** A GeoJSON file in UTF-16 now needs `--encoding UTF-16`.
