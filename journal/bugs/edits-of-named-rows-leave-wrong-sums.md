# Three edits of named rows leave a wrong sum with no doubt

Status: fixed

**Found by** a last trial of depot work.

| Edit | What is seen | Likely cause | Way round |
|---|---|---|---|
| `WB-501` of 100, which a driver's report has too, is split into `WB-501/1` and `/2`, and the list is accepted | 200 | A new name cites a lost one only if the amounts are equal | Keep the old name on one part, or count |
| A row that was typed before its goods came is moved to after a count, and the list is accepted | The goods are missing | The count has seen that name, and covers it whatever its time | Give the row a new name, or count |
| A unit corrects another's row from 100 to 60. With no `--hub`, it then imports the stale copy with a new row | 100, with nothing listed | It has only its own version, so 100 passes for a further correction | Give `--hub` |

**Fix.** Hubs doubt [the split](split-waybill-counts-beside-form.md) and [the new date](row-redated-after-count-is-missing.md). The importer lists [the stale copy](stale-copy-with-no-hub-undoes-amount.md).

**Tests.** `MendedNamedRowsTest`.
