# A map's values were not tidied

**Found by** the script `geojson-value-is-not-trimmed`.

**How it showed.** `"open "` from a map contested `open` from the same list as CSV.

**Cause.** Only the text for keys went through `Table.tidy`.

**Fix.** Every string property and its name does, and so do the column names in a request.

**Test.** `CheckedRowsTest.aMapsCellsAreTidiedAsThoseOfCsv`.

**Cost.** Such a map, imported before and again now, is another version of its rows.
