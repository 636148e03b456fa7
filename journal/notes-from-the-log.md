# The gateway's notes follow the log, and a version writes only what changed

Testers showed 32 bugs in the gateway of 0.4.0. Most had one of three causes: a note was trusted though the log had moved on, an unchanged fact was written again and
passed for news, or the lack of bad news was taken for "saved".

- `LogFollower` makes every note from the unit's log, and nothing answers until it has reached the log's end. A fresh append, a crash, a restore and a carry take one path.
- `Revision` compares each fact with the record in its place, for every op.
- `Submissions.outcomeOf` gives 201 only on the unit's verdict for every record of the version, kept or new, and for the records that have its files.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a note is written | After the append, from the stored record | Inside the append, as before: a second path beside the replay, and a backup that ran meanwhile had records with no note |
| How the log joins an edit to its original | The request id has the edit's number, and a short hash of the first id | By `supersedes`: an edit that only adds a line supersedes nothing. Both ids in full do not fit |
| Records that the outbox has trimmed | Skipped, unless another copy of the unit wrote them | Reading all at a hub: a unit with a long past could not begin to serve phones offline |
| Whether a protected fact is unchanged | Build the old record again with the new value, and compare with the retry digest that it already states | A keyed hash in the note, as was built before: one more thing to test guesses against, and gone after a restore. Opening the record: only for erasable kinds, and only while the outbox keeps it |
| A late file of an `add` | An `add` of 0 | A `log` entry, which would stop each go on the sum |
| A late file of a `set` | A `null` log entry on the same key, which decisions and phones' lists pass over | Another key or kind: an erasure of the key would miss the file. Writing the `set` again contests a settled key |
| What withdraws a report when nothing else changes | An entry of the kind `phone-withdrawal`, or under a grant one on a key of the form | Writing a kept `set` again, as was built before. Always using the form's key, which was tried next, and put a needless row in that key's answer |
| A `set` form with no time | Its reports get the clock 0, and count as edited on arrival. So they end none, and only a later one ends them | Not serving it: closures that are already on phones could never be sent |
| A clock far ahead | A `set` keeps its date | The same for an `add`: one that waited at a unit across a count would not be late, and would count twice in no doubt. So a fast phone's delivery still dates a sum by its arrival |
| A retry after the rules have changed | What the new rules change is written | 409, which refuses a sound form for ever. Ignoring it, which could drop another form with that id |
| A revocation at a unit whose grant lacks its kind | Written, and denied | Ending every password at a restore, which locks out all phones |

## What the model showed

`PhoneStory` drives `Submissions`, with its real files, over a log in memory and the real merge. The model before it built records by hand, and allowed one unsent edit.

- A `set` whose photo an edit had replaced or removed was at first written again. After a clock had been set back, that buried a closure. A plain one now stays, with its old photo.
  A protected one cannot be compared, so it is written with a clock no later than any report that the phone has sent since.
- A withdrawal that rode on a `null` entry of the same key passed for a settling, and the phone's earlier report did not return. It now rides on a `set`, or in another kind.
- A restored unit cannot learn a fast phone's clock from an original that had no `set`, so a later report seemed to have another time, and was written again. Times are now compared only if a question gives them.
- An `add` with a file that goes to two units is a `name_conflict` if the kind is protected, or if the file is late at one. The sum is right. Putting every such file on an `add` of 0
  would end that, but would move attachments that programs read. It was left, and the shipped forms attach nothing to an `add`.

Of about 4,900 new stories after those fixes, 24 failed, each with a key left with no candidate, as in [an open bug](bugs/withdrawal-leaves-closed-road-absent.md). The model was never run against the gateway of 0.4.0.

With the model [as strict as before](changed-tests-phones.md), about 700 stories found [one more bug](bugs/restored-unit-misses-fast-clock.md). After its fix, 12,951 stories passed and none failed:
seeds 100,000 to 109,791, which include those 700, and 200,000 to 203,158. Eight in ten had the free plot, and syncs were turned off for speed. The aim was 20,000, and the run was stopped for lack of time.
No story forks a log, or has a grant or a carry.

## Left

- A protected `set` is compared together with its files. An edit that lacks them writes it again, which can contest the key.
- A unit with a new key knows only the forms that were carried whole, and refuses edits of the others until it is sent their earlier versions.
