# An independent check of the promises

## The problem

The simulator, the scenario runner and the history checker were written beside the product and share its
types, so they can share its mistakes. This check uses only what a user has: the commands, HTTP and the Java
client. It records what clients send and get back, and judges that with code of its own, which is kept outside
the repository. It was made five times, each with new code: [on one machine](#the-first-check-on-one-machine);
[on separate machines](#on-separate-machines), once links had moved to datagrams;
[with twelve hubs destroyed](#with-twelve-hubs-destroyed), after changes to rejoining, overload, proofs and twin hubs;
[on changing paths](#on-changing-paths), after changes to links, one-core hubs and the Java client's reads; and
[with a liar and a changing roster](#with-a-liar-and-a-changing-roster), after lazy head checks, echoed packet clocks,
unordered control messages and changes to failover and the pacer.

| | The promise, as it was judged |
|---|---|
| 1 | A record that its unit calls `saved` survives the loss of the unit and of `f` hubs, while `b` more lie. A `queued` one survives a power cut of the unit. |
| 2 | A `complete` read has every record that was saved before its age, and a fresh one all that was saved before it was asked. An outsider can check its proof, and the hub holds what it claims. |
| 3 | Two hubs at one frontier give one root and one answer, and that answer is the merge of the records. |
| 4 | Each unit's records appear in the order of its appends, with no gap. |
| 5 | A cut-off hub accepts writes, saves none with fewer than `W` hubs in reach, and reads `provisional`. |

## With a liar and a changing roster

### Method

Twelve two-core machines each ran a hub, three to five units through the Java client, and an HTTP reader of that hub.
The roster began with ten hubs (`f` = 2, `b` = 1; `max_age` 6 s). The 50 units wrote 3,000 to 3,500 records a second, with
three stretches of about 10,000, where head checks are at their laziest. Records were small, with a rare blob of 150 KB.
Most units roamed; six were tied to their machine's hub, and two to the liar. The schedule lasted 312 s and was fixed beforehand.

| Track | Faults |
|---|---|
| Roster | Six units enrolled; two hubs added, with `f` = 3; a destroyed hub replaced, submitted at a hub that was cut off; a writing unit revoked; a running hub retired. The liar was lying during each. |
| The liar | One hub with the lab's lies, in all seven modes by turns. It sent bad heads three times, at the top rate, and each time two hubs got SIGKILL within 0.6 s. Restarts in between made hubs lazy again. |
| Links | Machines added 0, 10, 35 or 90 ms and up to 3% loss to what they sent. Five uplinks at a time were held to 5 to 40 Mbit/s, and the five changed twice. |
| Partitions | A hub that cannot send; four against eight; one alone; one that cannot hear |
| Hubs and units | A power cut of two machines under bad heads, and one of all twelve. A 9 s pause, an old disk with `--restored`, and eight kills of a machine's units. |
| The end | Exactly `W` = 6 hubs go on saving, one of them the liar with false receipts. All machines lose power. No unit returns, nor do three of the five honest hubs among those six. Exactly `R` = 7 honest hubs are left. |

Each record is a fixed function of its unit and position, so the judge rebuilds every log, state root and answer without
the product. The [second checker](#a-second-checker) judged each proof as it came. A waiting fresh read makes a hub check
heads at once, so each hub had stretches with none. Saves and reads on one machine share a clock. Between machines, the least
delay of timed datagrams bounds the clocks' offset, so the judge needed no guess at it.

I planted nine faults, one at a time, in this run's history and in a rehearsal's, and the judge named each: a wrong answer or
root, a stale fresh read, a false age, a lost saved record, a lost queued one, a wrong record id, and a cut-off hub that is
`complete` or saves.

### Results

One run, on 6b3c958e. It broke no rule, and was not repeated.

| Promise | Checked | Broken |
|---|---|---|
| 1. A saved record survives | 1,265,712 saved of 1,302,213 sent, in the frontiers of all 7 survivors, which each passed a full audit; 6,219 were written and saved in the last partition | 0 |
| 1. A queued record survives its unit's kill or power cut | 94 reopened outboxes | 0 |
| 2. `complete` has all that was saved before its age | 6,888 reads | 0 |
| 2. A fresh read has all that was saved before it was asked | 2,873 reads; 2,331 were asked within 50 ms of a save on their machine | 0 |
| 2. An outsider can check the proof | 9,511 proofs of honest hubs, 868 of them `complete` after a nonce | 0 |
| 2. The liar cannot pass a nonce while its frontier lacks a saved record | 59 that passed, between its lies too; the checker refused 256 of the liar's 1,011 proofs | 0 |
| 2. A hub still holds a frontier that it claimed | 821 reads, 59 of them after a restart | 0 |
| 2. A hub's `complete` reads do not go back | 6,800 pairs | 0 |
| 2, 3. The answer is the merge at its frontier, byte for byte | 9,511 answers, 794 of them at another hub's frontier | 0 |
| 4. A unit's order is kept | 188,590 appends, and the state root of every proof | 0 |
| 5. A cut-off hub reads `provisional` | 301 reads | 0 |
| 5. It accepts writes, and fewer than `W` hubs save none | 10 times that a unit was tied to one; 58 that a unit was on such a side | 0 |

The revoked unit's records past its cut-off are left out of the first row's test. All five roster changes were saved. Every
honest hub logged bad heads, 30 times in all, and none of them reached a proof or an answer. Only the liar was named as a suspect,
only the restored hub was lost, and no process died by itself. None of 35 samples said `unavailable`. The survivors were
`complete` within 8 s of their last start, and at one root within 11 s.

Faults cost time. Under load, 5,411 of 6,323 answered reads at honest hubs were `complete`. A roaming unit's append was saved in
221 ms at the median, and in 22.6 s at worst, across a partition. After the power cut of all machines, most waited 10 to 13 s.

### Findings

Neither gives a wrong answer, and neither is mended.

**A liar can keep most hubs `provisional` for 10 to 15 s after it stops.** This happened after bad heads and after corrupt
records. Each time, what held them up was the logs of units tied to the liar. In the second case four honest hubs had that log
whole, and five others fetched it at about 75 records a second, some 20 s behind its unit. My first guess was the longer wait
for pushes, but that is at most 3 s and applies to every log. The cause, from reading the code and not from a test, is
`ReorderBuffer`. It parks unchecked runs beyond a gap for 20 s, and `Needs` does not pull what is parked. When all of them are
spoiled, each is found out only as the log reaches it, or expires. Dropping a log's parked runs once one of them fails should mend it.

**Power cuts leave a burst of warnings.** Columns are no longer synced, so the honest hubs logged "a column's checksum is wrong"
554 times. They make those columns again.

### Rehearsals

Three short runs with six hubs came first, on one machine, on bdf1c722, e64cdff2 and 6b3c958e. They had capped links and
partitions, but no delay or power cuts. They saved 325,540 records and broke no promise. A fourth played the full schedule on
six of its twelve machines, too few to prove anything, to try the harness.

My mistakes: in the first, two units seemed to save while cut off, because the harness took 1.5 s to apply the cut. It now judges
from when the last machine had done so. In the other two, the last roster change was signed so late that it fell into the final
partition, and was not saved. The full schedule leaves more room.

### Not covered

Sixty hubs at 20,000 records a second, and more than one schedule. Lies other than the lab's, such as a false packet clock.
Whether a start found a bad seal: the kills were aimed at that, but no log line shows it. Forks, forced changes, wrong clocks,
`supersedes`, the JSON rendering of answers, `decide`, `import` and the console. The full audits are the product's own; the judge
checked their roots, every sum and each log's last 300 records.

## On changing paths

### Method

Seven hubs (`f` = 2, `b` = 1, so `W` = 5 and `R` = 4; `max_age` 8 s) ran on separate machines, six of them with one
core. Links began with 60 ms round trips, 1% loss and 1,500-byte packets. One four-core machine ran all the clients, so
they shared a clock: six roaming `muster unit` processes, one tied to each hub, an HTTP reader for each hub, four loops
of `muster query` and one of `muster decide`. The load was about 550 records a second, with blobs of up to 900 KB,
repeated ids and `supersedes`. The schedule lasted 305 s, was fixed beforehand, and had never been run.

| Track | Faults |
|---|---|
| Paths | 20 changes, with up to 8% loss. All hubs from 60 to 700 to 20 ms; three hubs 650 ms late one way; 700 ms between two groups; the units 640 ms late; four changes in 12 s. Others fell in partitions, kills and bursts. |
| Overload | Bursts of 120,000, 120,000 and 90,000 records. During each, three to five busy loops ran for 10 to 14 s beside all the hubs, or four of them. |
| Partitions | One hub alone; one that cannot send; one that cannot hear; four against three |
| Hubs and units | Four power cuts of a hub, one SIGKILL and two pauses. An emptied disk, with one of those cuts during recovery; an old disk with `--restored`. Five kills of a unit, and a power cut of all units. |
| The end | Exactly `W` hubs go on saving, and every hub loses power under that load. The units' folders and two of those five machines are destroyed, and a third is rolled back with no word. |

The judge hashes every log from the records as they were sent, and builds each state root and the bytes of each
answer. The dispatcher's records are the exception: they are read back from a survivor, and compared with what
`decide` printed. The [second checker](#a-second-checker) judges each proof.

I planted 15 faults, one at a time, in this run's history and in two rehearsals', and the judge named each: a wrong
answer, rendering or root, a lost page, a bad signature, another nonce, a stale fresh read, a false age, a lost saved
record, a lost queued one, two appends swapped, a false go, and a cut-off hub that is `complete`, saves, or accepts nothing.

### Results

One run, on 3f063ad with seed 2179141. It broke no rule, and was not repeated.

| Promise | Checked | Broken |
|---|---|---|
| 1. A saved record survives | 474,143 saved of 476,397 sent, each sought at all 5 survivors; 11,760 were saved in the last partition | 0 |
| 1. A queued record survives its unit's kill or power cut | 18 reopened outboxes | 0 |
| 2. `complete` has all that was saved before its age | 3,310 reads | 0 |
| 2. A fresh read has all that was saved before it was asked | 1,658 reads | 0 |
| 2. An outsider can check the proof | 4,334 proofs, 805 of them `complete` after a nonce; 5 full audits | 0 |
| 2, 3. The answer is the merge at its frontier, byte for byte | 4,334 answers, with 2.4 million rows at the end | 0 |
| 3. Two hubs at one frontier give the same bytes | 969 pages repeated at another hub; one final root | 0 |
| 4. A unit's order is kept | 13,426 appends, and the frontier of every proof | 0 |
| 5. A cut-off hub reads `provisional` | 120 reads | 0 |
| 5. It accepts writes, and does not save them | 8 times that a unit was tied to one, with 710 records accepted | 0 |
| `query` prints the signed answer, with the right exit code | 138 of those answers, of up to 3.4 MB; 12 had several pages | 0 |
| `decide` says go just when a `complete` read meets the requirements | 9 go and 21 no-go, recomputed; one more no-go when its hub was killed | 0 |

The hubs with an empty or old disk marked themselves lost, and recovered in 6 to 22 s. No other hub was lost, no
status showed a suspect, and no process died by itself. The survivors were `complete` within 12.5 s of their last start.
Of the reads, 186 got no answer.

In the 20 s after the plain jump from 60 to 700 ms, with 3% loss, the median save took 1.2 to 1.3 s and the slowest 2.2 s.
All 201 reads were `complete`. The slowest save by a roaming unit took 20.6 s, across the partition in which no side had `W` hubs.

**The one finding** is a message. When its hub was killed in the middle of a reply, `muster query` exited with 1, as it
should, but said only `error: Premature EOF`. Its eight other failures named the hub and the way out.
Commit a5adaed fixes it, as [checked below](#after-the-fix).

### After the fix

One run, on a5adaed with the new seed 17395, used the same harness and judge. **It was the short rehearsal, on one machine
with no delay or loss,** so it changed no paths. In about 60 s of load, one of seven hubs was killed and emptied, one was left
alone for 13 s by pausing the rest, and each unit was killed. At the end every hub was killed, the units' folders were
deleted, and five hubs came back, one of them rolled back with no word. It broke no rule, and was not repeated.

| Promise | Checked | Broken |
|---|---|---|
| 1 | 154,021 saved of 154,027 sent, each sought at all 5 survivors; 17 reopened outboxes | 0 |
| 2 | 683 `complete` reads, 308 of them fresh; 850 proofs; 5 full audits | 0 |
| 3 | 850 answers, byte for byte; 265 pages repeated at another hub; one final root | 0 |
| 4 | 3,118 appends | 0 |
| 5 | 7 reads at the cut-off hub, and 85 records that it accepted | 0 |
| `query` and `decide` | 45 of those answers; 1 go and 10 no-go, recomputed | 0 |

The judge named all 15 faults planted in this history. Seventy HTTP reads got no answer, but no `muster query` failed, so I
tried the message apart. A hub got SIGKILL part-way through an answer that prints as 10.5 MB, on a loopback link held to
16 Mbit/s, at three points each with and without TLS. All six times, `query` printed no results, exited with 1, and gave
this message with its hub's address:

```text
error: The reply from the hub at https://localhost:25103 broke off (Premature EOF). Try again, or ask another hub.
```

At the same three points with TLS, the command from 3f063ad said only `error: Premature EOF`.

### A hub that lies

A second run used `muster scenario run` on the five surviving machines and the clients', with a new file, seed 7730419
and emulated links. **The project's own [history checker](../docs/history-checker.md) judged it,** so it is not independent.
Of five hubs (`f` = 1, `b` = 1), one lied in each of the six modes in turn, over 100 s. Round trips moved between 20 and
1,200 ms, with a kill and two partitions. At the end, with the liar giving false receipts, every unit and one honest hub were destroyed.

There was no violation. None of 43,261 saved records was lost, 1,323 proofs and 2,638 answers were checked, and 86 lies
were caught. All four honest hubs logged the liar as a suspect, and no other hub.

### My mistakes

- The first rehearsal of the liar's scenario failed with 75 `refused_in_partition`; the examples were all reads at one hub, which took
  29 s to restart. I had started five runners on one machine, and each pins its hub to its first core, so all five hubs shared one.
  With a core for each, the same file and seed passed, on 3f063ad; the first was on d86563c.
- At first the judge named only 13 of the planted faults in this run's history. The stale read and the false age were
  planted at second 5, before any record was saved, so they were not faults. I moved them to second 70, and changed no rule.

### Not covered

Sixty hubs at 20,000 records a second, and more than one seed. The hubs were starved by other programs rather than
saturated by records: no hub used over 81% of a core in any 2 s, and the clients' machine was the busiest. No liar met
my judge. Forked units, wrong clocks, full or damaged disks, thin links, roster changes, sampling, `import` and the
console. The two rehearsals of the main run had no delay or loss, and speed was not judged.

## With twelve hubs destroyed

### Method

Thirty-one hubs ran one to a two-core machine, and one was retired on the way. That leaves `f` = 12, `b` = 1,
`W` = 15 and `R` = 17; `max_age` was 8 s. Links between hubs had 90 ms round trips and 1.5% loss. Three more
machines, 60 ms and 2% loss away, ran 24 roaming `muster unit` processes at 2,000 records a second in all. A last
machine, with no added delay, ran 11 more units and the readers, so those shared a clock. The other units'
acknowledgments were taken to be 100 ms later than they said. Records had blobs of up to 900 KB, repeated ids
and `supersedes`.

Three tracks of faults ran at once for 200 s. Their order and victims came from a seed that had never been run.

| Track | Faults |
|---|---|
| Partitions | A hub that wakes from a power cut alone; one that wakes alone on an old disk, with its clock set back; one that takes a backlog alone, and then loses the unit and its power; four that cannot hear; four that cannot send; 14 hubs, one short of `W`; 12 cut off, and then another 12; three groups joined by one hub |
| Links and load | Twelve times the load; 8 Mbit/s at three times the load; 22% loss; 600 ms round trips; 3 ms; 35% reordered and 20% repeated |
| Hubs and units | Four each of SIGKILL, pauses, pauses while the clock goes back, clock steps and full disks. Three each of power cuts, emptied disks with a kill during recovery, and twin hubs. Two disks `--restored`. The retirement. Units killed, cut from power, cloned, restored, and two hours slow. |
| The end | Two halves of exactly `W` hubs save apart, and every hub loses power under that load. Every unit and 12 hubs of one half are destroyed, and a thirteenth is rolled back with no word. That leaves two copies, on disks that had been slowed. |

The judge hashes every log from the records as they were sent. It builds each state root, and the bytes of each
answer, by its own reading of `spec/formats.md` and `spec/queries.md`. The [second checker](#a-second-checker)
judges each proof. I planted 12 faults, one at a time, in this run's history and in a rehearsal's, and the judge
named each: a wrong answer, a wrong rendering, a wrong root, a refused proof, a stale fresh read, a false age, a lost
saved record, a lost queued one, two appends swapped, a forgotten frontier, and `complete` and `saved` while cut off.

### Results

One run, on 6ac90d4 with seed 5454076. It was not repeated.

| Promise | Checked | Broken |
|---|---|---|
| 1. A saved record survives | 803,940 saved of 856,485 sent, each sought at all 18 survivors; 49,017 were saved in the last partition, on either side | 0 |
| 1. A queued record survives its unit's kill or power cut | 16 reopened outboxes | 0 |
| 1. An accepted record survives its unit, if its hub lives | 12,783 records, nearly all held by one hub through a power cut | 0 |
| 2. `complete` has all that was saved before its age | 3,998 reads | 0 |
| 2. A fresh read has all that was saved before it was asked | 1,618 reads | 0 |
| 2. An outsider can check the proof | 8,490 proofs, 790 of them `complete` after a nonce; 113 also by `muster verify`; 18 full audits | 0 |
| 2. A hub still holds a frontier that it claimed | 268 reads, 38 of them just after it had stopped answering | 0 |
| 2, 3. The answer is the merge at its frontier, byte for byte | 8,328 answers, and 974,381 rows at the end | 0 |
| 3. Two hubs at one frontier give the same bytes | 1,082 repeats at another hub; one final root | 0 |
| 4. A unit's order is kept | 120,356 appends, and 264,916 entries of proofs | 0 |
| 5. A cut-off hub reads `provisional` | 384 reads | 0 |
| 5. It does not save | 6 units tied to cut-off hubs | 0 |
| 5. It accepts a record that was appended after the cut | The same 6 | 1: see below |

**The one rule that failed** is narrower than the promise, and I left it as it was. That unit wrote 2,500 records
a second, and had a backlog of 16,000 at the cut. It was destroyed 9 s later, with its newer records still behind
the backlog. The hub accepted 12,600 of the older ones while cut off, so it kept the promise. But it took only
about 100 a second for the first 6 s, and then over 3,500. I suspect that it had not yet noticed the cut.

Hubs sent 11.4 million datagrams, counted 526,119 as lost, and dropped 28,219 bundles. Units changed hubs 459
times, and the cloned one forked. Every hub with an old, empty or twin disk marked itself lost and recovered, and
no other hub was lost. No status showed a suspect, none of 57 samples said `unavailable`, and no process died by
itself. The survivors were `complete` within 13.3 s of their last start.

**Faults cost much time.** Of the reads that named no frontier, 6 to 28% were `complete` from second 30 to 90, under
the flood's backlog, thin links and 22% loss. The busiest unit's backlog lasted two minutes, and one record waited
121 s to be saved. With 600 ms round trips and 12 hubs cut off at a time, almost nothing was saved for 20 s. No read was
`complete` in 10 s of the three groups joined by one hub. After the last of those faults, 98% were within 25 s. Seven
reads had no answer in 9 s, and 2,232 failed to connect or were reset.

### Rehearsals

Six other seeds ran first on one crowded machine, on commits from 1a61d56 to beab6ae. They had 11 hubs behind
emulated links, SIGKILL for power cuts, and no clock steps. They saved 822,127 records, had 18,027 proofs checked,
and broke no rule. They showed two things:

- A hub that could hear but not send called a saved stripe `unavailable`, having asked nobody. The verdict is now
  `at_risk` while fewer than `R` hubs are in reach.
- When round trips jump from 90 to 600 ms with 5% loss, saving nearly stops, even at 350 records a second. The
  median wait was 6 to 18 s in the three runs where I measured it. In one, a unit waited 50 s, most of it after
  that fault had ended and under others. I did not find the cause.

### Not covered

Sixty hubs at 20,000 records a second, and more than one seed on separate machines. Hubs that lie on purpose,
withhold or forge; the one liar here is an old disk. Rotten bytes, revocations, forced changes, `import`, `decide`
and the console. The size of proofs and the speed were not judged.

## On separate machines

### Method

Fifteen hubs (`f` = 4, `b` = 1, so `W` = 7 and `R` = 10; `max_age` 8 s) ran one to a four-core machine. Every
machine added 40 ms and 1% loss to what it sent. Two more machines ran 60 units through the Java client, at
about 3,500 records a second. Forty-five units roamed, at rates that follow Zipf's law, with bursts of 1,000
records and blobs of up to 900 KB. One light unit was tied to each hub. A reader asked every hub for values,
histories and logs: plain, fresh, with a nonce, in pages, and at other hubs' frontiers. It shared a clock with 52
of the units, and the other eight's acknowledgments were taken to be 100 ms later than they said.

Three tracks of faults ran at once for 160 s. Their order and victims came from a random seed that had never
been run.

| Track | Faults |
|---|---|
| Partitions, 14 s each | One hub alone; five hubs and eight units against the rest; two hubs that cannot send; two that cannot hear; seven and seven, joined by one hub |
| Links | 30% loss at one hub, at all hubs, and at eight units; 25% reordered and 15% repeated, at all hubs and at 52 units; the busiest hub held to 15 Mbit/s |
| Hubs and units | Two each of power cuts, SIGKILL, pauses, emptied disks and clocks that jump 10 minutes; an old disk with `--restored`, and one with no word. Units killed, cut from power, restored from a backup and cloned. |
| The end | Exactly `W` hubs are cut off, and go on saving. Under that load every hub loses power. Every unit and four of those seven hubs are destroyed, and a fifth is rolled back with no word. |

The judge hashes every log from the records as they were sent, and merges by its own reading of
`spec/queries.md` at the frontier of each proof, which the [second checker](#a-second-checker) must accept. It
named each of seven faults that I planted in a rehearsal's history: a wrong sum, a stale fresh read, a false age,
a lost log, two answers at one frontier, a wrong record id, and a cut-off hub that saves and reads `complete`.

### Results

One run, on 4be9535 with seed 10512886. It broke no rule, and was not repeated.

| Promise | Checked | Broken |
|---|---|---|
| 1. A saved record survives | 685,220 saved of 691,211 sent, each sought at all 11 survivors; 46,061 were saved in the last partition, on either side | 0 |
| 1. A queued record survives its unit's kill or power cut | 16 reopened outboxes | 0 |
| 2. `complete` has all that was saved before its age | 1,263 reads | 0 |
| 2. A fresh read has all that was saved before it was asked | 1,297 reads | 0 |
| 2. An outsider can check the proof | 4,599 proofs, 649 of them after a nonce; 37 also by `muster verify`; 11 full audits | 0 |
| 2, 3. The answer is the merge at its frontier | 3,895 answers under faults; then every record and value at each survivor, 9.7 million rows | 0 |
| 3. Two hubs at one frontier give the same bytes | 1,268 pairs, 640 of them at the end; one final root | 0 |
| 4. A unit's order is kept | The ids of 106,043 appends, and every entry of every proof | 0 |
| 5. A cut-off hub reads `provisional` | 204 reads | 0 |
| 5. It accepts writes, and does not save them | 10 cut-off hubs, which accepted 2,661 records | 0 |

Hubs sent 4.1 million datagrams, counted 111,105 as lost, mended 5,065 and dropped 1,513 bundles. Units changed
hubs 231 times, and the cloned one forked. The four hubs that lost a disk under load marked themselves lost and
recovered. No status showed a suspect among the honest hubs, or a loss at a hub with an intact disk, and no
process died by itself. The survivors were `complete` at one root within 10.5 s of their last start.

Faults did cost time. In the worst 10 s before the end, with five hubs cut off and one of the other ten rolled
back, 138 of 170 reads were `provisional`. Over the whole run, 278 reads failed to connect or had no answer in 6 s.

The one finding is noise: Netty logs "Last write attempt timed out" as a warning when it closes a link to a
silent peer, and those were 387 of the hubs' 393 warnings.

### Rehearsals

Three runs on one machine came first, with no power cuts or clock jumps. Two had 8 hubs behind an emulated 40 ms
and 1% loss, on da63667 and 4a82d27. They saved 235,108 records, had 6,052 proofs checked, and broke no rule.

The first broke my rules that survivors end `complete` and pass an audit, and the mistake was mine. With 6 hubs
and `f` = 1, the schedule left three hubs lost and a fourth destroyed. Recovery needs `R` other hubs that are not
lost, so they waited, as `spec/guarantees.md` says. They read `provisional` meanwhile, and held every saved record.
The schedule now loses at most `f` disks before the end. No rule was changed.

### Not covered

The full scale (60 hubs, 12 lost, 20,000 records a second), and more than one seed on separate machines. Hubs
that lie on purpose or forge datagrams and receipts, so nothing here tests that a unit rejects a bad receipt which
its hub passed on unchecked. Wrong clocks at units, roster changes under faults, sampling during faults, damaged
and full disks (which the first check had), `import` and the console. No counter shows relaying, so the run
provoked it and did not count it. Speed was not judged.

## The first check, on one machine

This was made without reading any Java: from the requirements, the command list and `docs/` alone.

### A second checker

[checker/](../checker) was written from `spec/formats.md`. It accepted a real proof at its first run, with
the same state root and as-of time as `muster verify`. The page had left four things open, and now states
them: who may sign while the roster is forked (known beforehand), the label of a file with mixed labels, the
bytes of a frontier, and the range of hub ids.

Flipping bytes makes poor bad proofs, since any flip breaks the attestation and no later rule is reached. So
the tests forge whole proofs with every key in hand, each aimed at one rule. Both checkers agree on all 54,
and on 7 files from real hubs. My one wrong guess was that a file takes its first read's label. Both checkers
gave the weakest, and that led to finding 3.

### Method

A harness in JavaScript, kept outside the repository, ran 7 hubs (`f` = 2, `b` = 1, so `W` = 5 and `R` = 4;
`max_age` 8 s) in a private network namespace. Five `muster unit` processes, a clone of one and a loop of
`muster append` wrote about 200 records a second. A reader on each hub asked for values, histories and
logs: plain, fresh, with a nonce, in pages, and at other hubs' frontiers. All of it was recorded.

| Faults, in an order drawn from a seed | |
|---|---|
| Two hubs at a time | SIGKILL; SIGSTOP; cut off; emptied; restored with `--restored`; a full disk, and a restart on it; bytes flipped in a segment, the derived files or the index |
| One of those two | Rolled back with no word, also while cut off; its segment truncated |
| All hubs | Killed at once; split 3 against 4 |
| Units | Killed, paused, restored from a backup, cloned, a full disk |
| The end | On odd seeds, one hub runs twice under one key. Two hubs are cut off, so that records are saved on exactly five. Then every unit and two of those five are destroyed, and a third is rolled back. |

The judge rebuilds every log's hashes from the records as they were sent. It checks each proof with the second
checker, takes the frontier from it, and merges by its own reading of `spec/queries.md`. It named each of five
faults that I planted in a history: a wrong sum, a stale fresh read, a lost record, two appends swapped, and
`complete` while cut off.

### Results

Nine seeds, with 219 faults, on six commits from 42e8719 to f857acc. The last, on f857acc, broke no rule.

| Promise | Checked | Broken |
|---|---|---|
| 1. A saved record survives | 299,664 saved records, sought after the end | 0 |
| 2. `complete` has all that was saved before its age | 12,563 reads | 0 |
| 2. A fresh read has all that was saved before it was asked | 10,691 reads | 0 |
| 2. An outsider can check the proof | 31,720 proofs, 2,016 of them with a nonce | 0 invalid; see finding 3 |
| 2, 3. The answer is the merge at its frontier | 31,719 answers, with 1.9 million rows | 0 |
| 3. Two hubs at one frontier give the same bytes | 6,307 pairs; one final root in each run | 0 |
| 4. A unit's order is kept | 305,855 pairs of successive records | 0 |
| 5. A cut-off hub reads `provisional` | 541 reads | 0 |
| 5. It accepts writes, and does not save them | 269 appends: 191 accepted, and the rest still queued at the answer | 0 |

A separate script made 182 checks of bad input, limits, exit codes and `decide`. Another took one idle cluster
through a revocation, a replaced hub, and an export and ingest, with the right sums and both checkers' approval.

### Findings

None gave a wrong answer or lost a saved record.

| | Finding | Afterwards |
|---|---|---|
| 1 | A unit on a full disk dropped the connection, where the manual promises a 503. `append` said only "No space left on device". | Fixed, except for that message from a unit's first `append` |
| 2 | A hub that is run twice by mistake uses up its 32 loss notices in about 5 s. It then said "recovering, wait" for ever, and not that it must be replaced. | Fixed |
| 3 | A later page of a `complete` or `historical` answer could be `provisional`, which makes the whole file so (28 answers). | Fixed: none in the last seed |
| 4 | A query with bytes that are not UTF-8 was answered for U+FFFD, so a key could read as absent. `limit=0` was accepted. | Fixed |
| 5 | Values could be 99 deep, not 100. The limits on numbers and names were not stated, and were reported as bad JSON. | Fixed, and stated |
| 6 | A 30 MB line sent to a unit got a reset connection, and no error. | Fixed |

**Waits that ran out.** The judge gives a hub 90 s to be `complete` again (40 s for a final read), and 26 waits
failed, in seeds 2, 3 and 5. Sixteen were on the hub of finding 2, which also failed two final audits by being
`provisional`. The manual says that such a hub never counts again, so later runs read from it and do not wait
for it. The other ten fell in three minutes when other work starved the machine: one hub got 4 s of CPU in 45 s.
That ended seed 2 after 7 faults. Two hubs fetched nothing in that time, and I suspected timeouts shorter than
the round trip. But with a 2 s round trip and enough CPU, a hub 3,000 records behind was `complete` within 15 s.
I did not look further.

**My mistakes.** I reported that `sample` hangs. The cause was my own `-XX:TieredStopAtLevel=1`, under which the
Vector API crawls; seeds 1 to 5 ran with that flag. Two runs were cut short and started again, and are not
counted. One died of a bug in the harness. In the other a paused hub exited with code 0 just as the shell that
had started the run ended; I suspect a hang-up signal, and did not establish it.

### Not tested then

The full scale (60 hubs, 12 lost, 20,000 records a second); hubs that lie on purpose; power cuts, since SIGKILL
keeps unsynced writes and the hubs' disks were in memory; wrong clocks; sampling under faults; roster changes
under load or faults; `import`; the console.
