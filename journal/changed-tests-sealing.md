# Tests changed for sealed kinds

| Test | Was | Is | Why |
|---|---|---|---|
| `PhonesTest`, the two cases with the shipped casualty form | Read the key `SITE` in the clear, and fetched each photo by its plain hash | Reads `SITE/TAG` with a reader's key, fetches what the entry lists, and compares the opened bytes' hashes | That form is now sealed, and keyed so that one person can be erased |
| `random.test.mjs` | 14 kinds of line | One more, for protected records, so each seed draws another history | It still demands that every cause of doubt comes up |
