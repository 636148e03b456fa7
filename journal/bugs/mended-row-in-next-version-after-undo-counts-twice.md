# An undone row counted twice if it came back later, or under another sheet

Status: fixed

**Found by** a tester's scripts, `mended-row-in-next-version-after-undo-counts-twice` and `undone-sheet-under-mended-name-counts-twice`.

**How it showed.** A mistyped row was counted and undone. The clerk imported the sound rows first and the mended one in the next version, or mended the sheet's name too. It was added to the count with no doubt.

**Cause.** `UndoneRows` served only first versions, and took two sheet names for a statement that two files differ.

**Fix.** A later version is compared with the undone rows that have not come back, by key or amount. Each can do that only once, which keeps clear of [doubts without end](old-undo-doubts-every-later-delivery.md).
A sheet under a new name is compared with an undone one if they share a row, and no other import from that path stands in its place.

**Tests.** `UnnamedImportsTest.soIsOneThatWaitsForALaterVersionButNoneAfterIt`, and `aMendedRowIsInDoubtWhateverElseWasTakenBack`, which now also draws a new name.

**Left.** A row that waits for a later version and has both its key and its amount mended looks like a new one, as the manual's limits say.

**Cost.** Each version of a ledger reads the outbox once more for each undone import from its path.

## Since 0.5

The cost is gone. An undone import is read once, by the unit's next import, and what has not come back is passed on in the sheet record. A row that waits for a later version is known by its other cells, even if both its key and its amount were mended.
