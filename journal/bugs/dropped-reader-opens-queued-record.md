# A dropped reader opened a record that was still queued

**Found by** a tester, with the script `away-unit-shows-field-that-is-now-hidden`. Release 0.4.0 has it too.

**How it showed.** A unit with no link sealed a record to the key that it knew. It then heard that a reader was dropped, and sent the record as it was. That reader could open it.

**Cause.** A writer cannot open what it has sealed, so it seemed unable to seal it again.

**Fix.** Opening takes the kind's key and the record key, and the writer has the second. So `OuterSeal` encrypts that record key under a new one and the kind's new key, and the old one is never sent.
The value, blob and files stay as they are. The unit finds the kind by the key's id, so this covers decisions too. A rotation that drops nobody replaces nothing.

| Other option | Why not |
|---|---|
| Keep the means to open a record until it is sent | A stolen unit would give up its whole backlog |
| Hold the record back | Nothing would ever free it, or the reports behind it |
| A new field for the second seal | Every hub and checker would need it, which is why this was first given up. But to them a ciphertext is only bytes, so the seal can go at its end |
| Encrypt the whole ciphertext again | A record with many layers would take quadratic time to open |

**Test.** `AwayUnitTest.aDroppedReaderCannotOpenWhatWasStillQueued`.

**Cost.** Such a record grows by 72 bytes and an origin, and takes one more key agreement to open. A reader of 0.4.0 calls it `damaged`.
