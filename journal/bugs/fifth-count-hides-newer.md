# Old counts that are typed in late hide a newer one

Status: fixed

**Found by** a review of the merge's rules.

**How it showed.** A unit counted 15, and then typed in an older count of 9 several times. From the fourth on, the sum rested on the 9, with no doubt.

**Cause.** The merge looked at each branch's last four counts, and said nothing of the rest. It could not raise a doubt at that bound, since any depot that counts daily passes it.

**Fix.** Each round leaves aside all that the counts so far have seen. Clean work then ends after one round, however long it is. So the bound, now nine rounds, is reached only by
counts that did not see each other, and reaching it is a doubt. A fresh count ends that.

| Other option | Why not |
|---|---|
| More rounds | The same fault, later |
| No bound | A unit could make each read compare any number of counts in pairs |
| Also take each branch's highest by time | A rival in the middle is still lost, and a clock decides |

**Cost.** A count that has been left aside no longer drops others. If the winner's proof lacks what an earlier count had seen, that comes back as a rival.

**Tests.** In `counts.txt`: "nor do any number of them", which failed without the fix, and "counts that each saw the last are in no doubt, however many".
