# Which hub a save counts for

This mends the rules of [when-a-unit-leaves](when-a-unit-leaves.md). Figures are from the timed simulator.

## The problem

Nine of the 120 `liar` draws below 1,200 recovered late, and none at the liar's first refusal. A unit left its lying home within a second or two. Ten seconds later it tried its home again,
and that time stayed for up to 7 s.

A hub that spreads nothing can still collect receipts, as soon as another hub has spread the same records. It is often the nearer one, so its receipts come first. The unit drew three wrong conclusions:

- **That its move had been needless,** since the hub that it had left brought receipts. So it doubled its patience, for the next visit.
- **That the liar was making progress,** when a trial at another hub had got 2 kB saved. So it stayed, and saved 2 kB at each trial.
- **That nobody was to blame,** when it did move on the strength of a trial. So the liar's low quote drew it back within a second.

## The mend

A save of records that are on trial counts for the trial's hub, whoever brings the receipts. Receipts from a hub that was left show a needless move only if they come sooner than the new hub's quote,
or the new hub is late too. A move after a trial blames the hub in use.

Those three were made together. Four of the nine draws then passed. The other five have downlinks of 1 to 2 Mbit/s, and were mostly slow to clear the backlog that a move leaves.

**Not built:** a longer time away from a hub that has stopped saving. It would pass these draws, whose liars stop after 20 s at most. But a unit that blames a good hub by chance would then stay at a thin one for minutes.

## A silent hub, and a busy other

A unit stays at a silent hub for up to 2 s and four round trips, if the other hub says that it is busy too. Nothing woke the unit at the end of that time. It went on through its list, dialled the silent hub,
and gave that a second. In draw 413 it moved after 3.5 s. It now asks the spare hub again when the time is up.

## Forks

Eight of 120 `fork` draws recovered late. In 857 and 247 a third to a half of the origin's thin uplink carried answers to pulls, for records that it was about to push.
A hub declines such pulls, unless it leaves the log's tail unlisted, in which case nobody asks for it. A fork is listed whole. But each batch from its unit made a new tail, which the next chore removed, and
a pull that came in between was served in full. So the decline worked only for a unit that had stopped writing. Both draws pass with that mended, and nothing else changed.
