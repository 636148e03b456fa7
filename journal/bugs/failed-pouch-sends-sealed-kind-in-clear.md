# After a pouch that took nothing, a sealed kind is sent in the clear

Status: fixed

**Found by** a review of 0.5.0, with the script `failed-pouch-sends-sealed-kind-in-clear`.

**How it showed.** `pouch put` met a full or read-only stick. The kind was then sealed, and the unit still sent its queued report unencrypted.

**Cause.** `put` noted the whole log as given out before it wrote anything. `export` likewise noted it before the file's last bytes were written. A record that lay in a dead link also counted as gone, so a pouch took it plain.

**Fix.** Each parcel is written and synced under a draft's name. The unit then notes that much of its log, and only then does the parcel get its name. An export does the same. A record that was only put on a link is encrypted for a pouch, once that link is reset.

**Cost.** Two syncs at the unit for each 512 KiB. `put` keeps the unit's folder open while it copies records, though not files.

**Test.** `LeavingModelTest`, and `PouchModelTest`, which checks that a `put` that fails on the stick leaves the note alone.
