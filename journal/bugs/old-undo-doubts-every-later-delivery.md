# One undo put every later file from its path in doubt

Status: fixed, before any release

**Found by** a tester's script, `old-undo-doubts-every-later-delivery`.

**How it showed.** A wrong `today.csv` was undone. Each later day's file of waybills then put its counted keys in doubt, for good.

**Cause.** [The fix for mended rows](second-undo-hides-counted-row.md) let any file from that path be the mended one. Its author had reasoned that a second file from one path is refused anyway, which is not so with `--name-by`.

**Fix.** The path counts only until a later import from it stands. After that a file must share a waybill with the undone one, or else a key and an amount.

**Test.** `UnnamedImportsTest.anUndoneFileDoubtsNoneAfterTheNextFromItsPathButItsOwnWaybills`.

**Cost.** A row whose waybill and key were both mended, in a file that comes after such an import and has nothing else in common, counts as new.

## Since 0.5

That cost is gone: a row with an undone row's amount is listed, whatever its waybill, key and file. `--separate` answers that it is new, which raises no doubt, and each likeness is asked about once.
What is left is a row whose waybill, key and amount were all mended, or that comes after another with its amount has been asked about.
