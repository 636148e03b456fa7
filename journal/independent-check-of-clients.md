# An independent check of the clients

A model tested the clients of f41f734 as separate, unchanged processes. The check was short, and each probe
ran once, on three hubs, unless this page says otherwise.

## Found

[`append` exits with 1 after it has saved its records](bugs/append-exits-1-after-saving.md), if standard
output cannot be written.

## What held

| What ran | Result |
|---|---|
| 45 s of load on 7 hubs, with an earlier check's load script and checker (seed 7202). A hub was killed, one destroyed, a unit killed, and a roster change forced | Passed: 23,885 acknowledged records, 6,125 reads (899 `complete`), 797 feed pages, 75 decisions |
| 11 awkward keys (`;`, `+`, `%`, quotes, NUL, U+FFFF, an emoji), by key and by prefix, in queries and changes | All 44 answers had the right keys |
| Bad `%` escapes; a key that is not ASCII under four locales that lack UTF-8; options that make no query | Refused |
| A `log` of 10,500 records over several pages | Each record once in JSON, and 10,500 rows in CSV and GeoJSON |
| `query --cursor` with output that cannot be written | Exit 1, and no cursor file |
| `query --follow` while its hub was stopped, and then killed and wiped | Each of 5 records once, in order |
| `query --follow` while its hub was paused for 36 s | It warned, said `provisional`, and went on with the missed record |
| `Last-Event-ID`, alone and with `since` | The stream resumed at the right record |
| A short body, a cut chunked body and a bad chunk at the unit's API | Nothing was written |
| `verify` and `verify.mjs` on a proof and 23 spoilt copies | The same, right verdict on all 24 |
| The examples `ReportRoad` and `SendTruck` | Right answers |

## Leads

Seen once:

- `query --key ''` says "No records", `complete`, with exit code 0, though no key can be empty. An unset shell
  variable so reads as "nothing reported".
- GeoJSON gives no place to `{"lat": null, "latitude": 27.7, "lon": 85.3}`, with a warning. It takes the first
  matching field, as in `geojson-takes-wrong-field`.
- CSV puts no apostrophe in `a; =1+1`, though it does in `1;=2`. That matters only to a spreadsheet that splits
  at semicolons and trims spaces. None was tried.
- The unit's API answers an append with an empty body, or with no stated length, with 200 and no lines.

Read in the code, and not run:

- `resolve`, `import` and `carry` should also exit with 1 after writing, if their output is lost.
- A cursor file is replaced by a rename, so a link to a shared one would be replaced, as in `pin-replaces-link`.
- `query --contested` with no kind takes its label from the proof alone, and ignores those of the pages.

Not tried: a new history checker, partitions under load, the embedded unit under faults, `CheckProof`, audits,
rows of over 4 MiB, and cursors of over 1,500 units.
