# An old pouch makes its unit count as heard just now

Status: fixed

**Found by** a tester, with the script `old-pouch-ends-a-units-silence`.

**How it showed.** For 95 s after a delivery, a go did not name the depot as silent, though the pouch was days old.

**Cause.** A head counted as heard when it came. Only the first hub knows that it came by pouch.

**Fix.** A head that is dated over 95 s ago counts as heard at its date. A live unit with a slow clock shows itself by heads that keep time: they are signed at least 5 s apart, and come equally late. All the heads of one pouch have one date.

| Other option | Why not |
|---|---|
| A flag in bundles | It changes the wire, and hubs of 0.5.0 would not set it |
| The first hub vouches for slow clocks with heartbeats | A hub whose own clock is fast would call every busy unit silent |

**Cost.** A unit whose clock is over 95 s behind a hub's is called silent there until its second head, which takes up to 30 s. So is one whose records reach a hub that late, by a changing delay.

**Test.** `SilenceTest.headsThatAreDaysOldEndNoSilenceUntilTheyKeepTime`.
