# A dropped reader opens a record that was still queued

Status: open

**Found by** a tester, with the script `away-unit-shows-field-that-is-now-hidden`. Release 0.4.0 has it too.

**How it shows.** A unit with no link seals a record to the key that it knows. It then hears that a reader was dropped, and sends the record as it is. That reader can open it, if it can still get it.

**Cause.** A writer cannot open what it has sealed, so it cannot seal it again.

| Option | Why not |
|---|---|
| Keep the means to open a record until it is sent | A stolen unit would give up its whole backlog |
| Hold the record back | Nothing would ever free it, or the reports behind it |
| Seal the ciphertext again, to the new key | It would work, but needs a new record format in every reader and checker. Not built |

**What to do.** Revoke the dropped reader's tokens, as its access to earlier records also calls for.

**Test.** `AwayUnitTest.aDroppedReaderCannotOpenWhatWasStillQueued` is expected to fail.
