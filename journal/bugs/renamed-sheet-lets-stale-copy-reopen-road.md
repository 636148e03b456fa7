# After a renaming, a stale copy passed at another unit

Status: fixed

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** One unit imported two versions of a list, and renamed it with `--replaces`. Another imported a copy of the first version under the new name, with `--hub`. Nothing was listed, and a closed road read open.

**Cause.** A sheet's history was looked for by its name. There were four gaps, and the random test or a reading of the code showed the last three:

- The hub was never asked for the versions under a former name.
- The first version under the new name followed none, so a unit with no hub took its history for complete.
- A renaming did not read the old name's latest version, and could pass over another unit's.
- A unit that had not heard of the renaming took the old name for a second sheet. It refused the file, or gave the rows new names.

**Fix.** A list is known by its seed, which a renaming keeps. If the seed is not made from the present name, the hub is asked for every version that has it. The new name follows all that the old one did, and the old name is read before it is ended. This also covers a renaming by 0.5.0, given `--hub`. A copy under the former name is refused if it has most of the list's rows, since it would bring back those that were dropped.

**Cost.** A changed version of a renamed sheet reads the history of its kind once more.

**Test.** The habit `RENAMED` of `ClerksModelTest`, which failed before. That of `RoadsModelTest` did not, and was made harder only after the fix. `VersionCheckTest.evenIfTheSheetHasBeenRenamedSince`, `orIsImportedUnderItsFormerName` and `aRenamingDoesNotPassOverAnotherUnitsLaterVersion`.
