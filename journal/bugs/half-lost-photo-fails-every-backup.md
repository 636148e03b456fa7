# A photo with too few shares left fails every export

Status: fixed

**Found by** a trial of the operator's tools, with the script `half-lost-photo-fails-every-backup`.

**How it shows.** After five of six hubs were replaced by force, the survivor held one share of a photo that needs two, and no backup had the photo. Every later `export` exited with 3 and advised restoring hubs that were retired. Neither revoking the unit nor `--force --give-up` helped. When the survivor had lost its share as well, the photo was listed as `GIVEN UP` and the export passed.

**Cause.** `AttachmentExport.copies` takes only a 404 to mean that a file is gone. A hub that finds some shares, but not enough, gives another error. That is thrown before `fetch` asks whether the file may be given up.

**Fix.** A hub answers 404 for a file that it cannot rebuild, if every hub in service has answered and no hand-over is under way. The export then goes by its usual rules for giving a file up. With any hub silent the answer stays 503, since that hub may have the missing share.

**Test.** `HalfLostPhotoTest.anExportGivesItUp`.
