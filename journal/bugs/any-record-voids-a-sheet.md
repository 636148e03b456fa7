# Any record that supersedes a sheet record voids the sheet

Status: fixed

**Found by** the [independent check of 0.4](../independent-check-of-0.4.md), whose background load supersedes random ids.

**How it shows.** Every sum of a ledger drops to 0, with no doubt, after a note of another kind lists the id of its sheet record.

**Cause.** The choice of a sheet's version dropped any superseded sheet record. That is meant for `--replaces`, which writes a sheet record.

**Fix.** Only a sheet record ends another. If any other supersedes the version that counts, the rows stay, and are in doubt as `still_counted`.

**Test.** "only a sheet record ends a sheet" in the transcript `sheets.txt`.
