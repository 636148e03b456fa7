# After a carry, any edit repeated a protected report

Status: fixed

**Found by** a tester, as a lead, which a run with a hub and a gateway confirmed.

**How it showed.** A phone reported one road of an erasable kind three times, and the records were carried to a new key. It then mended two remarks.
The road was contested, with `hidden_report`. A plain kind was not.

**Cause.** A hidden value is compared by a digest under its writer's key. The successor lacked that key, so it took the first edit of each form for a change.

**Fix.** Each request id has a digest key of its own, which follows from the writer's. `carry` leaves the successor those of the phones' carried records, masked by its own key (`CarriedKeys`).

| Other idea | Why not |
|---|---|
| Keep the old key | Whoever took the successor could test guesses of all the old records, and open their files |
| Refuse the edit until the phone has sent the earlier version | That holds up a closure, and the phone may have deleted the version |
| Open the record | The unit cannot open a sealed one |

**Tests.** `PhoneEditsTest.anEditThatChangesNothingContestsNothingAfterACarry`, and `EncrypterTest` for a second carry.

**Cost.** Whoever has the successor's key and folder can test guesses of those records, as of its own. Each digest takes one more hash.
A record that 0.4.0 encrypted has [too short a digest](edit-repeats-report-that-040-encrypted.md) to compare an edit with, carried or not. A successor that is restored from a backup made before the carry lacks the keys.
