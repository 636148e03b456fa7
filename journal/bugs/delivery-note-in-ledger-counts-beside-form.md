# A load under "Note no." counted beside its form

Status: fixed if the form is on record at an import

**Found by** the script `delivery-note-in-ledger-counts-beside-form`, in the review of 0.5.0.

**How it showed.** A driver's report and a ledger with no `--name-by` both had DN-55012. It counted twice, with no doubt.

**Cause.** Only cells with a known word were looked at.

**Fix.** Every cell that looks like a number is compared with the names in the outbox and at `--hub`, and a match is listed at each import. See [the one comparison](../one-comparison.md).

**What it cost.** One read of the kind's history. A form that comes later is seen only at the next import, since to see it sooner would mean storing cells that may be about people.

**Test.** `CitedLoadsTest.aNumberInAnyColumnIsComparedWithTheLoadsOnRecord`.
