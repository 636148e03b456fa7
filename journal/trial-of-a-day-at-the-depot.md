# A trial of deciding and importing, at 079d303f

This trial took about 40 minutes on four cores. It used five hubs with `f` = 1 and `b` = 1, and twelve units. It found 13 bugs. Each has a script that showed it twice on three hubs, and passed with its trigger left out. None lost a saved record.

| Bug | In 0.5.0 too |
|---|---|
| `renamed-sheet-lets-stale-copy-reopen-road` | Yes |
| `mailed-stocktake-swallows-later-take` | Yes |
| `now-formula-makes-stale-row-reopen-road` | Yes |
| `receipt-in-other-spelling-misses-cancelled-truck` | Yes |
| `included-waybill-in-other-spelling-counts-twice` | Yes |
| `ledger-named-by-waybill-and-line-counts-beside-form` | Yes |
| `inserted-row-makes-numbered-list-fresh` | Yes |
| `override-passes-shortage-in-other-spelling` | Yes |
| `alike-ref-takes-twice` | Yes |
| `next-version-turns-audit-unknown` | Only its false "Missed" |
| `cancel-calls-honest-hub-false-beside-alike-ref` | No |
| `cancelled-ref-stops-alike-ref` | No |
| `lakh-format-refuses-ledger` | No |

Five of them have one cause: some code compares refs and names by their folds, and other code by their stems.

## What held

- **A day in a cut, at the command line.** Four of five hubs were paused. No-goes, overrides, `--despite` and cancellations gave the right verdicts and sums. The first audit after the heal was right.
- **The desk, in Chromium.** With hubs, it gave the right go, no-go, override, used ref and refusal to cancel a received truck, and followed a cancellation at another unit. With all hubs stopped, it heeded the mirror and its own takes. A reload in mid-decision gave UNKNOWN, and Ask again took the stock once.
- **A pouch.** It was delivered twice, and saved those 9 records. The mirror and the hubs then had the same, right sum.
- **Overrides with no hub, in random stories.** Two units added, took, cancelled, counted, corrected and imported, and then one went on alone. In 53 stories of sums, no override took more than the hub's sum. In 35 of them, a take of the whole sum needed `--despite`, always as a term that could not be checked. In 52 stories of roads, no override passed a closure that a hub showed.
- **Both checkers.** They gave the same exit codes on 14 sorts of query. Both recomputed the answers of all 105 stories, the JavaScript one from an export of 1,117 records. An audit of 141 decisions found none invalid.
- **Workbooks.** LibreOffice saved 37, with formats, totals, formulas, titles and notes, and 13 of them were also tried as CSV. Each was refused, or had its first two rows read rightly in a dry run.
- **Variants of a CSV ledger.** Of 75, 50 were read as the original or as typed. The other 25 were refused with their cause.
- **Leads that showed nothing.** A ledger that was rolled over beside a form was in doubt. A stale undated copy was listed at a unit that had once written another value. Two tabs under `add` were taken after one `--separate`. A ledger that was renamed after a count kept its sum at a second unit.

## Seen once, with no script

- The JavaScript checker prints a cancelled decision's verdict with no word of the cancellation. `verify` says that it no longer stands.
- A stocktake whose rows have only today's date is refused beside a proof of today.
- `audit` lists the unit's own takes, and what its mirror showed, as "Missed" by an override with no hub.
- `tons!=5` is met by `"5 t"`, and `state!=closed,flooded` by `"closed"`.
- A ref that one depot has cancelled is refused at every other as having "already gone ahead and taken its stock".

## Not tried

- The desk with frozen hubs, and a cut in which both sides decide.
- Sealed kinds, grants and restored units, in decisions or imports.
- The leads on mirrors with slow clocks, bad sectors, `resolve-fork` in an audit, erased values in `/v1/decided`, dropped readers, and sticks of another user.
- Imports over HTTP, and files from Excel itself.
