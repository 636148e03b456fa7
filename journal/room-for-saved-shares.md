# Room for saved shares

A unit's limit keeps its new files from taking the room of others' records. It must not keep a saved file from being mended. But receipts are not stored, so a file with too few shares may be a saved one that has lost
some, or an upload that hubs refused for room.

| Option | Outcome |
|---|---|
| No limit for any repair | One roomy hub takes each upload, and its sweep then presses the shares on the others, until their records stop |
| Compute the limit as if the disk held nothing else | Needs no message, but fails for a hand-over or a restore to smaller disks |
| Mark each share once it is seen saved | A hub that is emptied before the next lap leaves the mark unset, and the file unmended |
| Let only an emptied hub pass the limit | A hub cannot tell which shares it once had, as after a restore |
| **Restoring offers, and no new uploads once hubs have refused one** | Chosen |

A hub that has room only beyond the limit says so, where it used to decline. Only then does the other hub send a restoring offer, so hubs of 0.4.0 never see the new messages. It does so for an ingest, for a file that it codes again, and
for one that is short of `Q`. It also stops taking that unit's uploads until enough hubs say that they have room again.

So the uploads that were under way at the first refusal, up to 16 of a unit, do pass the limit. That can happen again after each restart of the roomy hub. A hub over the limit does not take back a share of a file that `Q` others have.
