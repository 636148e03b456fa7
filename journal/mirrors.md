# Mirrors

## The problem

A team with no link could not read the last known roads, or its own reports. A site on 2 Mbit/s fell a million records behind as a hub. The only way round was an export of a whole hub, with a token that reads everything.

A review had ruled out keeping some units' logs and merging them: one key's answer depends on other kinds, other units and every grant, and it found six ways to get a wrong one. So a mirror keeps answers that `b + 1` hubs
have signed, and never merges. This page has the choices that were left.

## Which questions

The review asked of each key all that a decision asks. But no go comes from a mirror, so `Overruled` and `Newest` would have had no reader. An edition has each area's values, each key's values again by itself, and doubts wherever an answer
has a notice. The second copy doubles the file and costs almost nothing on the wire. Only it finds look-alikes, and only it can be shown to an outsider without the rest.

The unit derives the questions again from the answers, and demands the very same list. Honest hubs sign true answers to whatever a liar asks them.

## The base of a patch

| Option | Verdict |
|---|---|
| The hub keeps recent editions | Half the work. But a restart, a move to another hub or a full cache sends a whole edition, which was 36 s of the thin link |
| The unit sends a hash of each answer | 8 kB up each time. A busy sum comes again whole, and the listing always differs |
| **The unit names its old frontier by its sizes, and the hub works the old edition out again** | Chosen. Any hub can, and none keeps anything. The hash of the result guards against a difference |

The first two were not built.

## The patch

I had meant to call zstd with the old edition as its dictionary, as the review had. But units must run from any build with no native code, and the JDK's deflate looks back only 32 kB. `BytePatch` is a greedy matcher of 16-byte
blocks, whose steps and new bytes are deflated apart. It knows nothing of answers, and nothing rests on it, since the result is checked.

## Never going back

Comparing times is not enough. A frontier may have records that are not saved, so a liar can offer a later one without them, and a value would revert. The edition has every log's size for audits anyway, so the unit compares those.

That can keep honest editions out, if such a record is lost for good. I first chose to stay strict, since the unit sends the record again or gets revoked. But nobody may know that it is dead, and [the mirror stayed frozen](bugs/lost-unsaved-record-freezes-mirror.md).

| Way out | Verdict |
|---|---|
| Give way after ten minutes | A liar could undo an unsaved closure by waiting |
| Give way at once, and keep the old edition | The unit would stop looking for a hub that has the record |
| Keep old editions in files of their own | Readers take no lock, and could pair one renewal's files with another's |
| Doubt every key on which the two differ | Most differ by ordinary later reports |
| **Give way after ten minutes, keep the old edition in the same file, and doubt the keys that its extra records change** | Chosen. The others were not built |

A later date does not show that the missing records were unsaved: a pouch may bring an old edition that fast clocks have dated ahead. So half of each challenge is taken from the hash of the edition that the unit holds, which shows the order with no clock and no new field.

Only the longest branch of a forked log is compared, since hubs may differ for good on branches that are not saved.

Each request has a challenge. Without one, `b + 1` retired keys and old inventories would fool a unit with an old roster.

## The unit's own reports

The edition has the entries of the unit's log. The reader goes through the outbox from there, and lists what follows the entry whose root it meets. A restored unit may meet none. I first meant to store how much was saved at each renewal, but
that number is wrong after another restore. It now lists all that it keeps, and says that it cannot tell.

## The invariant

`MirrorModelTest` shares its histories and its forger with `ShortProofModelTest`. It adds liars that ask easier questions or replay old editions, damaged patches, records that are not saved, restores, revoked tokens, renewals that end out of order, and disks that fail or die.

Ten spoilt versions each fail it:

| Spoilt version | First seed |
|---|---|
| No challenge | Not noted |
| Any questions will do | 2 |
| Times are not compared; sizes are not | 0; 0 |
| The order is not checked again under the lock | 0 |
| The file is written in place | 3 |
| `b` signatures will do | 0 |
| Own records are placed by size, and not by root | 18 |
| A listing has only its own doubts | 0 |
| The token is not looked at | Not noted |

Two of them passed at first. Late renewals were only ever one behind, and the forger almost never got a fresh anchor, true questions and false answers into one reply. Both are now drawn directly.

## Measured

`bench/mirror/run`, on four cores that the hubs and the load kept busy. The target was 15 kbit/s and 10 ms.

| | Run 1 |
|---|---|
| Down and up, kbit/s, with the unit's heartbeats | 4.1 and 1.0 |
| One key over HTTP, median and p99, ms | 3.8 and 16.7 |
| All 714 sums, ms | 45 |
