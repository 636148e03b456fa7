# What a filter and a count mean

**Problem.** Casualties by severity and district took 234 MB, 71 requests and a script, and the result had no proof.
[The rules](../spec/queries.md#filters-and-counts) are in the manual, and [their speed](question-speed.md) has its own entry.

| Choice | Also considered | Why |
|---|---|---|
| A new type of query, whose answer has a summary in front | Fields on the old types; a new kind of result | Old queries keep their bytes, and a hub of 0.3 refuses the parameters, which I tried. Listed rows are the old ones, so every printer works |
| It is defined by the values and by each key's own doubts | The doubts of a prefix, which are cheaper | Those lack hidden reports. A `closed` behind a wrong clock is just what a filter must not hide |
| A comparison fails only if its opposite is met | True or false, as in `decide` | There, "not met" is the safe side. In a list of closed roads it drops `Closed` without a word |
| A contested key counts once, and other groups say "also reported" | Once in each group; only by its winner | Groups add up to the total, and a losing "critical" still shows |
| The summary is of the whole answer, on the first page | One for each page | Rows that lack the field would have to be put in key order only to be counted |
| An unknown field is an unsigned error, judged over the whole kind | A signed list, over the question's keys | No client can show an error as green, and an empty prefix still counts 0 |
| A plain query of an unknown kind warns, and exits with 0 | An error | Scripts wait for a kind's first record |
| A cursor carries the times into which ages were turned | Turning them for each page | Pages would answer different questions |
| Sines by a Taylor series, in doubles | `StrictMath`; a flat map; integers | JavaScript does not promise fdlibm's bits, a flat map fails at the poles and the date line, and integers need far more code |
| Jackson reads values in `proof` | A parser of our own | Answers and `decide` already show what it reads. Outsiders must now trust it too |
| A filtered feed also gives what may change a matching row | Only matches | A road is opened by a report that does not match |

**Checks.** `QuestionsTwinTest` holds the index to the merge, and the merge to a script that uses only the older queries. Both passed 1,000
seeds when the columns were first written, and 150 run each time. The script shares the comparisons, which the JavaScript checker writes again. Its random test has places one bit apart on either side
of a circle's edge. One hand wrote both merges of these rules, so their agreeing does not show that the page is enough. Only JDK 25 and Node 20 were run.
