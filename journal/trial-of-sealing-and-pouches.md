# A trial of late sealing and pouches

A tester who had not written them read the changes of 0.5.1 to late sealing, pouches, passphrases, a unit's tokens and the phones' gateway. The likeliest ways to break them were then played on real processes, on four busy cores.

| Tried | Result |
|---|---|
| Sealing four kinds while a unit writes them | [A fork](bugs/sealing-under-load-forks-unit.md), in one of two runs with syncs of 1 s. None in one run with 300 ms, or in the control. One run after the fix was right, which proves little. The simulator shows the cause every time, and is the evidence for the fix |
| Renewing a phones' list at a hub that has one side of a contest | [The closure left the list](bugs/provisional-list-drops-contesting-closure.md), in the one run before the fix. The control was right, and so was the run after it |
| Listing a sheet of casualties with a token for roads, by `sheet`, `replaces` or `undo` under another kind | No row was shown |

Passphrases, the names of old sheets and the phones' files were only read.

## The checker of promises

It played `away_in_rotations` on 7 hubs, at 100 records a second.

- The first run never reached a fault, since other scripts shared its cores. Its reads of mirrors got 403, because it gave `muster unit` and `muster mirror` different tokens. That is the intended new rule, so the second run gave each unit one token.
- The second run had both fixes. It saved 44,285 records through three rotations and two pouch trips, with 17,858 copies. It found no fork, loss, leak or wrong answer.
- It failed `recovers` in the third round of four, as four hubs gave no answer to a fresh read. A build began on the same cores just before that wait, and reads fell to a sixth. At its end, the six hubs that gave a status were `complete`. So starvation is the likely cause, but no quiet run has confirmed it.

## Changed tests

- `PouchModelTest.Device.put` was rightly changed, and is stricter for a `put` that fails. But it took the packer's word for what had left, so it would have passed a packer that never told its unit. It now asserts that again for each whole `put`.
- `SilenceTest` and `StandingTest` were changed so that they fail without their fixes. Both are stricter.

## Leads that were not tried

- A unit that seals from the middle of its queue leaves plain what it has already sent on that link, even if the hub then refuses it.
- A hub drops its pending answers at other refusals too, such as a full disk. If a protection comes at that moment, it is the known fork of a lost answer.
- A courier replaces a pouch's roster if its hub has only another branch.
- After a forced change, a unit that keeps none of the lost records may get exit code 3 from every `pouch take` until it writes again.
