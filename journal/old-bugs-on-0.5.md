# The scripts of earlier bugs, on 0.5

Each bug that a review found has a script, which plays its story on real processes. The scripts are kept outside the repository.
All 406 were played on 892769c6. None showed a loss or a wrong answer. A script that gave no verdict counts as not right. The controls were not run.

Fourteen or more ran at once beside other work, and the machine's 32 cores had a load of 250 to 500. That is hard on recovery, and it spoils the scripts that measure time. No idle machine was to be had.

| Folder | Scripts | Right as they stand | Not right |
|---|---|---|---|
| `latest/stops` | 7 | 7 | 0 |
| `latest/wrong` | 22 | 22 | 0 |
| `dispatch` | 38 | 38 | 0 |
| `hub` | 20 | 20 | 0 |
| `links` | 28 | 28 | 0 |
| `unit` | 20 | 20 | 0 |
| `new/answers` | 20 | 17 | 3 |
| `new/phones` | 32 | 32 | 0 |
| `new/privacy` | 20 | 20 | 0 |
| `new/saved` | 29 | 29 | 0 |
| `new/service` | 18 | 16 | 2 |
| `new/sums` | 49 | 43 | 6 |
| `operator` | 21 | 18 | 3 |
| `readers` | 40 | 38 | 2 |
| `imports` | 24 | 20 | 4 |
| `open` | 18 | 17 | 1 |
| All | 406 | 385 | 21 |

Of the 21, two found faults, three gave no verdict on so slow a machine, and 16 are outdated.

## Faults that were found

| Script | What happened | Outcome |
|---|---|---|
| `operator/status-complete-while-no-query-is` | `status` said `complete` for the last 70 s of a rebuild, while queries were provisional. 0.4.1 has the same rule | [Fixed](bugs/status-complete-while-no-query-is.md). The script was right in one run with the fix |
| `readers/forked-retries-stall-reads` | The better of two reads took 4.3 s, where 3 s are allowed. It took 0.06 s in a second run and 10.1 s in a third | Not fixed. The first read of a key with 60,000 retried additions took 10.2 s of the hub's CPU, and 6.7 s in 0.4.1, one run each. Later reads are quick, so the script fails only if the first outlasts its 30 s. It hides the cost of that first read, which was not profiled |

## Too slow a machine

| Script | What happened | With a change to the script |
|---|---|---|
| `readers/full-audit-runs-out-of-memory` | Twice, the proof of 100,000 rows was over 30 s old before its last page, and `query` rightly said so. Side by side, that query took 32.3 s, and 31.4 s in 0.4.1 | Right with `--max-age 10m` |
| `new/answers/behind-hub-denies-saved-kind` | Twice, the reader's first answer came from another hub than its home, which the story needs. A reader gives its home 1 s, as in 0.4.1. That this ran out was inferred, not measured | Right when only its home is in reach at first |
| `new/answers/moved-reader-goes-back-as-complete` | The same, once. A second run was right | The same |

## Outdated by a documented change

| Script | Change | With a change to the script |
|---|---|---|
| `new/sums`: `filled-gap-adds-counted-ledger`, `ledger-rows-that-return-count-twice`, `narrowed-grant-counts-half-a-sheet`, `revocation-doubles-counted-ledger` | The import [needs `--accept`](accepting-changes.md) | Right when it is given |
| `new/sums/renaming-a-sheet-revives-old-version`, `new/sums/withdrawn-row-returns-with-next-version`, `open/replaced-rows-still-exported` | So do times with no zone | The same |
| `imports`: `old-import-cannot-be-undone`, `old-corrected-import-doubles-unseen`, `old-withdrawn-import-blocks-go` | Imports and takes are refused below level 0.4 | Right once the level is raised |
| `new/service`: `status-forgets-hub-left-on-03`, `unit-export-turns-on-release` | Hubs of 0.3 no longer link with this release | Right with hubs of 0.4.1, and level 0.5 |
| `operator/revoke-fails-at-old-hub` | [Hubs of 0.1 are no longer read](reading-by-one-release.md). The refusal names an unknown parameter, and not the release | Right with a hub of 0.4.1 |
| `new/answers/moved-reader-loses-saved-record-after-30s` | `Reading.unoffered()` is now under `gaps()` | Right with the new name |
| `imports/undo-trusts-rotten-copy`, `operator/hand-over-guard-counts-lost-hubs` | They had ceased to apply by 0.4.1 | Not adapted |

## On 0.5.1, before its release

All 524 scripts, with the 120 of the search of 0.5.0, were played on 079d303f, at a load of up to 150 and with no controls. 511 were right as they stand.

| Not right | Why | With a change |
|---|---|---|
| Six of `0.5/links` and two of `0.5/limits` | Bugs that were still open: transfers on thin links, and mirrors | See each one's page in [bugs/](bugs) |
| `imports/undo-leaves-row` | Outdated. Its second file has no times, so it is now listed | Right with `--accept` |
| `new/service/status-forgets-hub-left-on-03`, `unit-export-turns-on-release` | Outdated. They link with 0.4.1 | Right with 0.5.0 in its place, and level 0.5.1 |
| `new/answers/second-checker-cannot-read-sealed-export` | My copy of the JavaScript checker had a dangling link | Right with the file |
| `0.5/limits/cut-off-hub-keeps-every-photo-in-memory` | No verdict. It looked like a fault of the script, and was [a bug](bugs/closed-unit-still-writes.md) | |

After the fixes, the 310 scripts that are not about imports, sums or decisions were played on aa0e7b0a. All were right but those two of `new/service`.
