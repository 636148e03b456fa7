# Changed tests: packets

| Old | New | Why |
|---|---|---|
| `UnitLineTest.aPathThatStartsToDropLargeDatagramsGoesOnWithSmallerOnes` sent 3 kB messages until 40 packets of 1,200 to 1,280 bytes had come | The same test sends 40 such messages each way, and then 100 kB ones until those 40 packets have come | [Equal parts of 3 kB all fit the narrow path](bugs/equal-parts-hide-a-shrunken-path.md), so they could not show a fall-back. Those of 100 kB arrive only after one |
