# A cancellation read every subtraction of its sum

Status: fixed

**Found by** a tester's script, `cancel-reads-every-subtraction-of-the-sum`. It was in no release.

**How it showed.** To cancel one take took 9 to 20 s once its sum had 160,000 records. Release 0.4.0 took 0.3 s.

**Cause.** To find [a restored unit's take under another spelling](respelt-take-after-restore-cannot-be-cancelled.md), each cancellation read the sum's history.

**Fix.** It asks for the takes by their request ids, and reads the sum's doubts. It reads the history only if no take stands, the decision is a repeat,
the unit's log has forked, or a doubt lists a take of the ref that it has not found.

| Other option | Why not |
|---|---|
| Filter the history by amount or time | The hub still scans the sum |
| Look for the repeated decision among the doubts of all decisions | That grows with the decisions |
| Ask for takes by name | No signed query does that |

**Test.** `CancellationTest.anOrdinaryCancellationReadsNoOtherTakeOfTheSum`.

**Cost.** One read of each sum's doubts. To cancel a take of a unit that has forked still reads the history.
One rare case [needs a second cancellation](respelt-take-after-restore-cannot-be-cancelled.md), and is in doubt until then.

**Since level 0.5** a signed query does find takes by name, and has replaced the signs of a restore.
