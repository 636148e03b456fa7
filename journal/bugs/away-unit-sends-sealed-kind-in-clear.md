# A unit that was away sends a sealed kind in the clear

Status: open

**Found by** a review of the manual's limits.

**How it shows.** A unit queues a record before it has heard that its kind is sealed. It hears so from the next hub, and sends the plain record all the same.
So does a program that calls `submit` before any hub has answered.

**Cause.** A record is encrypted when it is appended, and its id is a hash of the log up to it.

Three ways were argued, and none was built:

| Way | Why not |
|---|---|
| Encrypt the unsent records in place | Their ids change, and apps, later records and the notes of imports, phones and attachments all hold those. Nothing on the disk says which were never sent, and one that was would count twice |
| Hold them back until `carry` has copied them | A log is sent in order, so every later report would wait for an operator |
| Refuse to seal while units of 0.3 are seen | All the other units would then write in the clear too |

**Test.** `SealedKindsTest.whatAUnitQueuedWhileItWasAwayIsSealedBeforeItIsSent`, which is expected to fail.
