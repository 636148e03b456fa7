# A new hub's sample passed over lost photos

Status: fixed

**Found by** a trial of the operator's tools, with the script `new-hub-samples-no-lost-photo`.

**How it showed.** Five of six hubs were lost and replaced by force, which left one share of a photo that needs two. `sample` at a new hub said `available` and exited with 0. It had tested no attachment. The survivor gave the right verdict.

**Cause.** The hub chose among the files of which it had a share. A new or emptied hub cannot be given a share of a lost file, so exactly those files escaped its sample. A file with no share left escaped every hub's.

**Fix.** `AttachmentDraw` chooses among the files that records name. No index lists those records, so it reads blocks of 256 in a random order. It leaves out files that are empty, erased, or past a cut-off. The hub's own shares only make up the number.

Programs sample ten times a second at the peak, so it reads about 256 KiB of records for each stripe that is asked for. After a forced change, or once more than `f` hubs have lost a disk, it searches for up to 5 s. Within the fault budget no saved file is lost, so the short search only has to notice other mishaps.

**Rejected.** To ask peers for the names of their shares misses a file that has none left. An index of attachments would be a new stored format, and work for every record.

**Cost.** Beyond the fault budget, [a file that its unit has yet to send](photo-on-its-way-fails-sample.md) is `at_risk`, since no hub can tell it from a lost one, and the line says so. It remains a sample: a few lost files among very many records may not be met.

**Test.** `HalfLostPhotoTest.aNewHubsSampleNamesItAlsoOnceNoShareIsLeft`.
