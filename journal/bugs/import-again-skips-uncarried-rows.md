# After a `carry` that lacked the start of an import, importing the file again adds nothing and says `saved`

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong. The script writes about 1 GB, so that the outbox is trimmed.

**Promise.** `import` appends a record for each row, and exit 0 means saved. administration.md: the new unit "knows nothing of the old one's imports".

**How it shows.** The old outbox has trimmed the first rows of an import of 1,000. After `revoke --keep 0`, `carry` says that those are not carried, so
the user imports the file at the successor, even with `--hub`. It exits with 0: `"rows":1000,"changed":false,"state":"saved"`. A `complete` read has no first row.

**Cause.** `ImportTrace.endsWithRow`: "A log has no last row without those before it" is false of a carried log. Related to undo-of-half-carried-import, but there
the first rows stand in the old log, and here they are gone, so the two need different answers.

**Control.** No carry: all rows come.

**Fix.** A unit that took over a name, and has an import without its first row, counts the rest at `--hub`. If some count nowhere,
the file replaces the part that is left. Adding only the missing rows would go by their numbers, which change if the file is sorted.

**Cost.** Importing such a file again needs `--hub`, even if nothing is missing.

**Test.** `CarriedImportsTest.importingAgainAddsTheRowsThatAreLost`, which fails without the fix. The script exits with 0.
