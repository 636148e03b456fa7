# The merge keeps the last report of each phone

All phones wrote as their unit, whose value is its last `set`. So the gateway chose between phones by their clocks, restated the winner, and wrote
misdated copies to raise a doubt. That gave three wrong goes in a row: [one](bugs/late-phone-reopens-a-road.md), [two](bugs/phone-closure-loses-with-no-doubt.md),
[three](bugs/late-phone-ends-a-dispute.md). The doubt also showed only in a query of one key, so the list on the phones lacked it.

A `set` record now has a `device`, and [the merge](../spec/merge.md#phones) keeps each phone apart. The gateway knows nothing of other submissions.

## Choices

These were argued from cases. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who ends a dispute | The phones by agreeing, or whoever supersedes the candidates | A report dated after the dispute arrived: a fast clock passes that test without having seen anything |
| How a record names its phone | A number up to 4,096, and the name stays in the request id | A name: one unit could give a key any number of candidates, and a row is never split. A short hash: 500 phones collide |
| Which of one phone's reports stand | The last to arrive, the newest by its clock, and its last edit until it makes a later report | The last alone: a retry of an old form reopens a road, and `hidden_report` is for one key only. The newest alone: a clock that is set back buries a closure |
| Which clock | The phone's own, kept in `device` | The record's time, which is cut to the arrival: all of a fast phone's reports would be ordered by arrival |
| A form that is dated over 10 minutes after it arrives | A second number for that phone | The same number: a form from before the clock was put right, sent late, would be last and newest |
| An edit's time | The original's, with the time of the edit beside it | Its own: mending a key would pass a limit on age |
| What an edit supersedes | Only its own submission | Settling all before it, as `resolve` does: an edit of an old form would end a newer closure that arrived first |
| An edit that changes no `set` | It leaves that record alone | Writing it again: each late photo would reopen a settled dispute |
| A copy at a second unit, after an edit at the first | The doubt `still_counted`, by its name | Dropping it: any unit could then end a report by writing a namesake, unseen by Overruled and `lacked_cut_off` |
| An edit at a unit that lacks the original | Still 409 | Taking it: the unit knows neither the original's time nor its keys, so it would pass for fresh, and leave the old key's value standing |
| A revoked phone | Its reports stand | Dropping them: most phones are revoked because they are lost, and their closures were true |

The index sums up a phone's postings as a group of their own, so three walks of the subtotal tree find the candidates, whatever the length of the
history (`BoundedReadsTest`, `PHONES_SETTLED_HALF_WAY`). A key with no phone is read from its fold as before. Nothing was timed.

## What else had to change

- A dispatcher works its own queued report into a signed answer, by dropping its unit's candidates. At a unit that serves phones, that would have dropped a phone's closure.
  So a candidate says whether it is a phone's (`LaterRecordsTest`).
- `SecondVersionTwinTest` found that hubs told a reader of 0.3 of no doubt where its rules, which take the phones for one writer, have one. Such a key is now refused, as one with a count is.
- `PhoneReportsModelTest` found, at seed 194, that an edit from a clock that was set back got the earlier of the two times. It then passed for a change, and buried a later report. It now has its original's time.

## Left

- A phone whose clock is set back, and which also sends out of order, can lose its latest report to two of its own. So can the later of two edits, of different forms on one key,
  that arrive in reverse order. Keeping every report would need a `resolve` after each change of a road.
- A phone cannot end a dispute that it saw in its list. The list would have to carry record ids, and a choice on the form would have to mean "I have checked".
- A `log` entry that an edit moved to another key stays under the old key at a second unit, until the edit is sent there too.
