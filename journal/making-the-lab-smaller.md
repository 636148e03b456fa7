# Making the lab smaller

Main Java had 231,164 lines, about 8,200 over its cap. The lab had 32,939 of them, so we hoped to take 5,000 from it and
from `bench`, `testkit`, `proof`, `merge`, `io` and `protocol`, with no loss of anything in the manual.
**We found under a third of that.** Commit `079d303f` has all that went.

## What went

| Stroke | Lines |
|---|---|
| `IndexBench`, `StoreBench` and `LivePathBench`, with their made-up logs. Each served a few journal pages, and nothing else named them | 1,013 |
| `muster time-questions` and `muster sim sweep`, and the interfaces and groups of options that they shared with other commands. `large-store` asks the same questions, and a sweep is `scenario draw` and `sim` in a loop | 333 |
| `Rig` and `LocalRig`, which passed a run's plan on to the load. The plan is now in a package below both, `lab.rig`. One timer for lean and simulated nodes. Three flags of `scenario one-hub`, which are now constants | 186 |
| The drill on the runner's hub processes, one way for a lab's hub to end with its parent, one event queue for both simulators, and six dead methods | 69 |

Nothing was moved to the tests.

**The runs are the same.** Before and after the first three strokes, 21 seeds of the fault simulator, six draws of `sim waits`, three scenario files in virtual time and
eight printed draws gave the same bytes, in their traces, histories and reports. After the fourth we compared three seeds.

## What came back

We also removed `muster drill` (709 lines), since the manual names none of those three commands or the three flags. The full CI then failed
"no command or option of the previous release is gone". That test is right: `--help` is documentation too, and users gain nothing from a
missing command. So the commands and flags are back, and only the first stroke, the fourth and the rest of the third remain.

## How we looked

| Search | Found |
|---|---|
| Reachability in the compiled classes, from each `main` and command | In these modules, six methods that nothing calls, and about thirty that only tests call. Most other rows were false: fields of JSON output, keys of maps, and constants that only `values()` reaches |
| Repeated lines of source, five or more | 156 pairs in the lab. All but five were alike only in shape, such as options, constants and constructors |
| Methods with similar calls and branches in their bytecode | 14 pairs, none over 13 lines |
| Classes that could be records | 23, for 173 lines. Most hide a constructor or an array on purpose |
| Code for programs before 0.5.0 | A few lines. Nearly every test of an old release level reads stored data, or serves a cluster that has yet to raise its level |
| Commands and flags against the manual, the scripts and the tests | The first two strokes |

We also read nearly all of the lab, `bench`, `testkit` and `io`, about a third of `proof`, a sixth of `merge` and of `protocol`, and the top package of the
hub's index. Outside the lab, about one line in a hundred could have gone. The rest of the index, the hub's API, sealing, phones and pouches were only surveyed by their classes' comments.

**Our wrong guess** was that the lab's harnesses repeat each other. They already share the scenario, the workload, the history, the
checker and the report. What differs is what each stands in for.

## What stayed, and why

| Candidate | Lines | Why it stayed |
|---|---|---|
| `muster large-store` | 1,600 | Nothing else measures a store of 200 GB |
| `scenario one-hub` and its stand-ins; Kafka and `spread` in the benchmark | 1,200; 330 | The manual has them |
| The old rules of doubt, in `merge`'s `legacy` | 2,200 | Audits of old decisions need them. Their encoders serve only tests, but those of two modules |
| JSON in place of the history's own format | About 300 | A history has millions of observations, which the load generator writes while it is timed. One build also judges the runs of two |
| Reflection in place of the three classes that wrap a replica, a branch and the reads | About 190 | A renamed method would drop a check or a lie from the simulators, and still compile |
| One outbox for lean and simulated units | About 90 | The simulated one makes its records again from the seed, so that a backlog of millions takes little memory |
| One set of readers for real and simulated runs | About 200 | One blocks on threads, and the other is driven by events. Joining them would change every simulated run |
| The writers of simple messages in one switch of `Wire`, beside their readers | About 130 | Each message would pass a second switch over some sixty types |
| The index's aids to speed: kinds' tables, the sides of contested keys, reading side by side, flat postings; and compiling ahead | Over 3,000 | Each has a measured gain, in [question-speed](question-speed.md), [query-index](query-index.md) or [compiling-ahead](compiling-ahead.md) |
| Fields in place of getters | About 190 | It would be shorter, and no better |

Only the strokes were measured. The lines in this last table are rounded counts or estimates.
