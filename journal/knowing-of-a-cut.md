# Knowing of a cut

**Problem.** In a trial with two of ten hubs cut off, each `decide` there took 37 s: 5 s for a proof and 30 s for a save, neither of which could come. The answer did not say how old its copy was.

## When a hub may stop waiting

Giving up costs a go if the proof would have come. So the test must not fire on a stutter, a full link or a long path.

| Test | Why, or why not |
|---|---|
| No proof for `max_age` | A hub that lags on a thin link fails it, and may still prove in 3 s. A stricter roster would change it |
| Fewer than `R` links are up | A dead link seems up for 7 s, and a healthy one is down for a moment whenever it is replaced |
| Fewer than `R` inventories in 10 s | A full link holds inventories back while its packets flow |
| **Fewer than `R` hubs have given any sign for 10 s and four round trips** | Chosen. A sign is an inventory, or any packet on a direct link |

Only the hub's running time counts, so its own pause is no cut. The view's newest inventories override the summary of peers, which is up to half a second old. Without that, a plain read could say `complete` and the next fresh one "cut off".

Many programs use `--fresh 60s` to mean "wait until it heals". So a read gives up only once the cut has outlasted its own wait too. That needs no option.

A hub whose peers keep their links alive and send no inventories never knows that it is cut off. Its readers wait, as they did. Liars cannot make a hub give up while `R` honest hubs are heard.

**The save.** `R` is usually above `W`, so a hub that cannot prove may still save. The hub says which, and only if it cannot save does `decide` stop at `accepted`.

## When the copy was last complete

| Option | Why, or why not |
|---|---|
| The last proof's time | A hub that nobody reads builds no proofs |
| A time in the store's notes | It would roll back with the store, but an idle hub would then write every few seconds. An answer from an index that is behind would still claim it |
| A time in a file | After a restore of `data/` it is later than the truth |
| **A time and its frontier, in a file** | Chosen. An answer gets the time only if its own frontier includes that one. That one test covers old disks, lost disks, lagging indexes and stale files, so the file needs no sync |

A hub keeps its peers' last inventories through a cut, so a look every 5 s finds the last complete moment after the fact. A reader's proof spares the look.

The time travels in the attestation's age, which was always 0 in a provisional read. So no format changed, and checkers of 0.4.1 take it.

`KnowingOfACutTest` draws cuts, restarts, rollbacks and wrong clocks. With the test of the frontier removed, 3 of its 6 seeds failed. With no correction for a clock that is ahead, 4 did.

## What the first version missed

Its tests passed, and on real processes `decide` still took 32 s.

- For the first 30 s of a cut, the hub's last evidence is young. A decision's first question is then `provisional`, and its later ones, which cite that proof, are `complete`. Only provisional answers told of the cut, and the decision looked at the last. Every answer now does.
- A unit whose home lay across the cut took 10 to 18 s to dial its way to the near hub. If a unit has no hub after 400 ms, the command now asks the hub that it reads whether that is cut off, and sends the unit there. The hub's name in `api.json` would save those 400 ms, but not for a cluster token or an old file.
- A fresh read that failed was answered from the shared proof, which can be a second old. After a wait of 5 s that seldom showed. With no wait, an override could miss a closure that its hub had just accepted. Such a read now gets a proof of all that is held.
