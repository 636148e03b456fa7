# A sync by proof forgot a late photo

**Found by.** A tester, as a lead.

**How it showed.** An export left out a photo that was still on its way, and exited with 3. The other site ingested the record, so its next proof
covered it. The next `export --since PROOF` exited with 0 without the photo.

**Cause.** A proof lists records, and was taken as evidence for their attachments too.

**Fix.** With a bare proof, the export has every attachment. `prove --attachments` writes a list beside the proof of those that are not saved at that site, and the export then has
only those and the new ones. The list is bound to the proof's frontier and has a checksum, so one that is left behind, stale or damaged costs only room.

| Rejected | Why |
|---|---|
| The exporter remembers what it left out | It cannot see a photo that was lost on the stick, or at the ingest, or by another hub's export |
| Look at other exports in the same folder | A fresh stick has none |
| Put the list in the proof file | Every checker would have to learn a format that it has no use for |

**Test.** In `ExportFaultsTest`, `aSyncByProofBringsThePhotoThatTheLastOneLeftOut` and `aSyncLeavesOutOnlyThePhotosThatTheSiteSaysItHas`.

**Cost.** One of the two sites reads all of its records at each sync. A script written for 0.4.0 carries all attachments each time, until it gives `--attachments`.
So does a site with too few hubs to save any.
