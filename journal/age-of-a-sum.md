# The age of a sum

`@age` went by the parts of a sum, and a part has the time of its unit's last record. That record may be a late
waybill, a take or an undo.

The first repair had writers lie about time: a take was dated as the newest report, and an undo as its row. It
caused three new bugs and left three old ones:

- A take that read nothing was dated 1970, and made a fresh count old.
- A take dated before a stocktake let an emptied sum pass for a forgotten one. That showed in two ways.
- Takes of 0.2, late waybills and sheets that were taken back were still judged wrongly.

Time cannot say both when something happened and whether it is a report. So takes have their true time again, and a
decision asks a query of its own, Newest, for the record that dates the sum.

| Option | Verdict |
|---|---|
| Put the newest time in each part | A new version of every Values answer, and one wrong clock holds that time for good |
| Let the dispatcher search the history | Pages go only forward, so a busy key would be read whole. Takes of 0.2 show only beside decisions, which the token may not read |
| Each unit's newest and last report | Two rows for each unit, and a wrong clock still hides the rest |
| One record, with a limit in time in the query | Chosen. Any limit is sound, since the record's own time is then judged |

A take of 0.2 has no request id. It is known by its place: straight after a decision, with that decision's
millisecond. Treating every subtraction with no id as a take would have refused goes on reports of use.

An auditor learns what is superseded only at the end of a merge, so the definition looks at the newest 10,000
records and no more. A sum with that many takes since its last report gives a no-go. The hub walks the sum's
postings once for each such question, which was not timed.

The dispatcher sets the limit by its own clock. If the proof then shows that clock to be slow, it asks again.
