# A queued record that was too large to encrypt was sent in the clear

Status: the leak is fixed. A delay is open for a full record that is encrypted already

**Found by** a trial of the operator's tools, on real processes.

**How it showed.** A kind is sealed while a unit has queued a record within about 200 bytes of 1 MiB, or one whose clear fields take over half of that. The record and its photos reached every hub in plain text, and `flush` exited with 0.

**Cause.** Three places caught "too large" and went on with the record as it was. The reason given was that a copy is in the clear already. That holds for some carried records, and for none that has never left its unit.

**Options.**

| Option | Why not |
|---|---|
| Allow larger records | A new stored format, which a hub of 0.5.0 would refuse |
| Hold the record back | A log has no holes, so every later report of that unit would wait for good |
| Drop what does not fit | Its writer was told that it is queued |

**Fix.** The copy first gives up its clear fields. If it is still too large, the larger of its blob and its value becomes an encrypted attachment. Nothing is sent as it was, and no byte is lost. `flush` waits for a file that comes about in this way, which the new test showed that it did not.

**Cost.** A reader finds that part in an attachment, and hubs cannot filter by such a record's fields.

**A second trial** showed that the fix had stopped a unit for good: an erasable record whose kind is then sealed took another path, with no second try. It now takes the same steps.

**What is left.** A record within about 100 bytes of the limit that is sealed already, or is erasable and has a file, is held back with a message, and so are all after it. So is one with no room for another attachment. A unit may be unable to open the first, and the second needs its files' keys carried over.

**Test.** `AwayUnitTest.soIsARecordThatEncryptionWouldMakeTooLarge` and `soIsAnErasableOneThatItsSealWouldMakeTooLarge`. `soIsAFullOneThatHasAPhoto` is expected to fail.
