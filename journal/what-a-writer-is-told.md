# What a writer is told

The command, the unit's API and the phone gateway each had their own list of reasons not to say "saved". Each list lacked some: a cut-off, a
grant that no hub had judged, a file with no note. `WriteState.of` is now the one place that decides, and it needs evidence for each part.

## Files

A file used to count as saved when its note was gone. A note also goes when an operator gives the file up, and a restored unit never had one.
Now the unit adds the file's hash to `saved-files` once it has checked the receipts.

With neither a note nor a mark, the unit offers the file to its hub, as for any upload. Receipts come back, or the hub asks for bytes that the
unit lacks, and then the file is lost. So files that 0.4.0 or another copy saved need no migration, and a mark that rots costs one question.
A hub that lacks its own share asks for the bytes even if others have enough. The writer then sends the file again, which does no harm.

Rejected:

- **One empty file for each mark.** It takes an inode for each photo for ever, and `backup` syncs each.
- **A mark under the plain hash of a protected file,** so that `isSaved` would work after a restart. A guess could be tested against it.

## Cost

A unit with a grant exits with 3, and no longer with 0 and a warning, if no hub has judged its records in time.
`Unit.awaitOutcome` takes no ruling from an earlier run, since that may be by an older roster. So after a restart such a unit needs a hub to say "saved".
