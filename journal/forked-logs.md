# A limit on forks

## The problem

One unit sent 300 branches of its log, 90 kB in all. Proofs grew to 1.5 MB, too large to record, so every `decide` failed, and still
did after the unit was revoked. With 2,100 branches a hub built no proof at all. There were three causes:

- The limit of four forks an hour was not applied to runs that had waited beyond a gap, nor to any from other hubs.
- Each branch was cut at the size of every shorter one, to show that none is a prefix of another.
- A branch stayed in the frontier for ever.

## How few branches can there be?

We first looked for one small number for the whole cluster. There is none. A unit can tell each of `N` hubs a different next record
at the same moment, and each must accept it (promise 5). With exactly `R` hubs up, any of those records may have been saved, so a
proof must have all `R`. So the bound has to grow with `N`, and each branch has to be cheap.

| Option | Verdict |
|---|---|
| Count the gap's runs in the hourly limit | Not enough: 240 an hour over 60 hubs, with no end |
| Keep the best eight by some order, and drop the rest | A saved record may be among the rest |
| Excuse a log from claim 2 once it has forked often | A thief could then hide the unit's earlier reports from a `complete` read |
| Have a quorum approve each new branch | A hub cannot know that a record begins a branch |
| **Each hub takes eight unasked, and pulls the others' within a quota** | Built. At most `8N` branches |

Past eight, a hub refuses growth too. Otherwise each round of different next records would multiply the branches by `N`.

A lying hub with the unit's key could offer any number, and nobody can tell its branches from an honest hub's. So each peer may bring
eight heads, and what `b + 1` hubs list is free. Hubs spend their quotas in random order: if all chose the same eight of a peer's
sixteen, the rest would never get a second lister. A quota that refills would always converge, but has no bound. We chose the bound.
If the quotas run out, hubs differ in that log, so they are [renewed ever more slowly](bugs/j42-liar-uses-up-fork-quotas.md) while that blocks reads.

## What a branch costs

To show that no entry is a prefix of another takes room in the square of their number. A tree of the fork points would take about
`2 log n` hashes a branch, and a new format. But the check protects little: a hub that would list a prefix could as well sign a wrong
answer, and only a full audit finds that. So a proof compares a log's four shortest entries, which shows that the fork is real, and the
audit compares all. Proofs with up to four branches in a log keep their bytes.

## After a revocation

Deleting the branches outside the cut-off would be final, and a cut-off can move. Listing only the cut-off's branch would hide the
excluded records of an ordinary restored unit. Listing one branch only where there are over eight does not converge: a hub with five
never learns of the ninth. So a revoked log lists the cut-off's branch and the seven longest others. Growth only raises a branch's
rank, so hubs that pull what the others list end with the same eight. The rest stay on the disks that had them, for old frontiers.

An inventory from before a cut-off moved may leave out the branch that it now keeps. So such a list of eight vouches for nothing in
that log until the new cut-off is held.

## Results

Proof bytes from `muster prove`, on five hub processes with three units, where the usual proof has 1,773:

| | Release 0.1 | Now |
|---|---|---|
| A unit sends 300 branches to one hub | 1,540,000 | 3,328 |
| 0.1 has stored those 300 | 1,540,000 | 32,377, or about 100 a branch |
| The same, revoked | 1,540,000 | 3,301 |
| 0.1 has stored 2,100, revoked | No proof | 3,397 |

A unit that reaches every hub at once gets all `8N`: 40 branches at five hubs, in the simulator. That is about 900 bytes for each hub,
so it stays under twice the usual size only with some four writing units for each hub or more.

## What we got wrong

- The first hub pushed the runs that waited beyond its gap. It and its peers then joined different ones, and the proof had 4,357 bytes.
  A run that rivals another kept one is no longer pushed.
- The refusal first advised `muster carry`. That needs a revocation, which would have stopped the other copies' saved records from
  counting. Now a unit's unsaved records can be exported and ingested, since what is brought by hand is not limited.
- `export` would not replace a backup that listed more branches, so a revocation would have stopped a nightly backup.
