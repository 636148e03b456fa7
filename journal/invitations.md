# Invitations

## The problem

By the manual of 0.4.1, 60 hubs and 900 units took about 6,300 commands. Each device's key had to travel to the authority, and the roster back, before it could queue a report.
We wanted one file or QR code for each device, which is enough to queue with no link, and of no use to whoever finds it afterwards.

Those two wishes pull against each other. To queue offline, the device must know its unit id and be able to sign as that unit, so the invitation must have an enrolled private key. Nothing
that the device does later can take that key out of a copy. Only state at the hubs can tell the two apart.

## Where that state lives

None of the options that lost was built. Each failed on paper.

| Option | Why not |
|---|---|
| The device's key joins the roster at its first contact | Only the authority writes the roster, and it is offline |
| Heads are signed by the device's key, with a certificate from the invitation's | Every head grows by 96 bytes, and both checkers change. A copy can certify a key too, so hubs would still have to choose |
| The log's first record names the device | It would be saved and synced for free. But it shows in queries and counts, a grant denies it under merge rules that are frozen, and `carry` must be a log's first write |
| The first hub gives the device a signed pass to show to others | It survives the loss of every hub, but the copy must still be refused at hubs that the device never visits. So it needs the list as well |
| **Hubs keep a list of claims, and tell each other** | Chosen |

A claim is the invitation's signature over a key that the device made. On each link the device also signs the hub's key, so what one hub sees is of no use at another. The hub holds the session back from its state
machine until it has checked both and synced the claim. Proofs, receipts and the merge know nothing of all this.

The list only grows, so hubs need no agreement. A new claim goes to every neighbour at once. Every 2 s a hub also sends one neighbour 64 sums, 512 bytes, and gets the groups that differ. We first meant to
send the whole list whenever a link came up and one digest differed. A hub that had missed one device would then get 120 kB from each of 59 peers.

**Two devices at hubs that cannot hear each other are both let in, for good.** To refuse one afterwards would strand records that are already saved. To wait for a quorum before letting any in would break the promise
that a cut-off hub accepts writes. So it is an ordinary fork, and the operator is told.

**An honest second device looks just like a thief,** so it is refused. Its records stay in its outbox, and the operator's `ingest` is the decision to trust it. We thought of moving its records to a new invitation by themselves.
Counts, sheets and `supersedes` all name the old log, so that would have been a second `carry`.

**A log with records lets its first device in after the expiry.** Without that rule, a cluster restored from an export has no claims, and would lock out every unit. It also makes `ingest` the way in for a late device.

## Fitting a QR code

A QR code holds 2,953 bytes. The first record of a roster of 60 hubs is larger, so an invitation cannot hold any signed prefix of it. We could have put the whole roster in the file, and let the code need a link. That is two
forms, of which the one that users would print fails just where it is needed.

So a unit can start on an excerpt: a roster of no records, which knows one unit, its grant, the protections and eight hubs. It sends nothing by that. Its hello names an empty roster, and the hub's usual updates bring the real one.

## Traps that we found while writing it

- **A prefix of a change.** Hubs and units take a roster a record at a time. With the enrolment first, a hub could hold an invited unit that was not yet marked as one, and let any copy in. So the mark comes first. Likewise a unit
  keeps its excerpt until the roster is whole, since the first part may lack the protections.
- **The unit's key was also its secret.** It keys the digests of sealed records and their files, and opens what is sealed to the unit. A copy of the invitation would have had all that. So `key` in the folder is the device's own,
  and the invitation's only signs.
- **A decision is signed twice,** once by the head and once inside. We missed the second when we split the keys, and the trial in network namespaces found its decision `INVALID`.
- **A hub keeps four links of a unit, and dropped the oldest.** A copy could have pushed the real device out. Links that have had no answer now go first.
- **`resolve-fork` copies the other branch's enrolments.** It must copy the marks too.

## The test

`RandomInvitationsTest` runs three real hubs, of which one forges claims. It draws devices, partitions, restarts with the list or the disk lost, damaged or unwritable, restored devices, devices that die offline, revocations, erasures, new keys of a sealed kind and roster forks.
Once in each run, at a drawn step, it also has a new authority's key, a narrowed grant, a forked device, a device whose disk fails in `join`, and a restored hub. Those were added after [a trial](trial-of-installing-keys-and-the-desk.md) found a leak that they would have shown.
It stops hubs, and never kills one. We wrote it after the code. Sixteen seeds pass, and CI runs two. Four spoilt versions failed it: one that refuses nobody, one that takes a peer's claims unchecked, one whose excerpt has
no protections, and one whose `resolve-fork` drops the marks.
