# A photo in a gap stops a unit from saving

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** A unit at 128 kbit/s had to fill a gap with a photo of 600 kB, and never saved again.

**Cause.** Fills were outside the send window, so the unit saw only a late save and an unanswered heartbeat. It
left the hub, and began the photo again.

**Fix.** Fills are batches in `SendWindow`. The transport reports acknowledged bytes (`ProgressWatch`), and a
batch that is moving is not overdue (`Transfer`). No save is overdue while a fill that the hub has not had
before is the oldest batch. See also `journal/progress-on-a-units-link.md`.

**Test.** `ThinLinkTest.aPhotoThatFillsAGapIsSentOnce`. The script exits with 0 after the fix.

**Cost.** A lying hub can keep a unit for as long as it takes to send that hub all that the outbox keeps, once
for each connection.
