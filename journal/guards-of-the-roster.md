# What each step that cannot be undone must know

## The problem

Commands took a provisional hub's "I have none" for "there is none". Each had to remember to ask whether the hub was current, and `recover` did not.

## Evidence for a change of keys

New keys outrank every change that they were signed without. So the hub must be shown to have every saved change.

| Evidence | Verdict |
|---|---|
| A complete proof | It suffices, but a thief can prevent one by forking the roster |
| No peer is ahead, by `ahead_records` | No. Under load some peer always is |
| The command asks `R` hubs itself | No. It has a token for one, and cannot dial those behind NAT |
| **A complete proof, or else the rosters that `R` hubs have listed since the command began** | Chosen. `status` gives `roster_age_ms` for each peer, from the echo in its inventory |

The `R` hubs are those of the roster that is kept, so a thief cannot raise the bar by enrolling hubs that never run. The waiver is the existing `--undo-unseen`.

## The steps

| Step | What it must not miss | If that is unknown |
|---|---|---|
| `recover --hub`, and `submit` or `ingest` of any change of keys | A saved change | Stops |
| `submit` or `ingest` of a revocation of unused invitations | A late device's records | Stops |
| `POST /v1/ingest` of either | The same | Refuses them, since it cannot ask |
| `ingest` of a unit's export | A branch at this hub that its roster would undo | Leaves that part out. What the hub has not seen is not asked, since a site with no link must be able to take a published roster |
| `revoke --unused`, and narrowing a grant | Saved records | Stopped already |
| `erase --hub` | Another spelling of the key | Stops. It only warned |
| `erased --key` | A plain record | Exits with 3. It only warned |
| `update` | A later roster | Exited with 3 already |
| `revoke --keep N` | Nothing: the operator names the cut-off, and it can be moved | Goes on, since it is an emergency |
| Any other signing with `--hub` | A change from another copy of the folder | Goes on, as it does offline. The fork that follows loses nothing |

`GuardedStepsTest` runs the steps of the first two rows, the signing ones and `update` with each request failing in turn, with random ones failing and no read waiting, and at a hub that is behind and alone.
Without the fixes, 58 of the 60 seeds of `RecoveryModelTest` failed, and `ingest` of an old recovery was the first step to undo a revocation here.

**A mistake.** The first version asked once, after a proof's wait of 5 s, and its test tried until it passed. But a fresh read need not wait at a hub with a forked roster, so the peers
might have had no time to answer. It now goes on asking for 20 s while enough hubs are in reach, and the test asks once.

## Leads that were tried

| Lead | Outcome |
|---|---|
| Leftover invitations | [Real, and fixed](bugs/leftover-invitations-silence-a-device.md) |
| `rotate` at a cut-off hub, and `ingest` of a change, pass the guards | Real, and fixed as above |
| Hubs that are set up again from their first `.hubkey` | [Real, and partly fixed](bugs/hubs-reinstalled-from-hubkey-prove-empty.md) |
| `roster show HUBDIR` is old | Real, and [fixed](bugs/emptied-hub-behind-nat-never-recovers.md) |
| Every `submit` says that retired hubs may be stopped | Real. It now says so only of a change of hubs that it brings or repeats |
| A recovery strands invitations that it had not seen | Real if their change was never submitted. On real processes, `resolve-fork --seen FILE --keep ROOT` brought the device's record in, and `submit` now says so |
| An invited device first meets a hub whose clock is 40 days fast | Held, in one run on real processes. It joined, and its record was saved |
| Cluster tokens stop working after "If no hub is left" | The guide's steps now make them again. Not run |
| All public hubs are swapped while they run | The hubs behind NAT followed. A unit that was not running knew only the old addresses, and needs `join --via`, as the reference says |
| A new hub's start passes the guards | By reading, only with a forced change, and it is left so. Old hubs tell a key that they do not know nothing, so `join` cannot compare |
| A follower stays provisional after a recovery undoes a change that only its hub had | Not tried |
