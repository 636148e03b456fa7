# A unit whose backlog has filled its disk cannot join a restored cluster

Status: fixed

Kind: stop. **Found by** an independent test of the operator's tools at bb20bcd4.

**How it showed.** With no hub left, a unit queued until its disk was full. After the restore, `join` failed with "No space left on device", and
`flush` dialled only the dead hubs. It showed with a roster of 900 units, and not with 100.

**Cause.** `join` writes a second copy of the roster before it replaces the first. Room comes back only by saving, and saving needed that roster.

**Fix.** If a unit's folder refuses the roster, `join` opens the unit with it in memory, as a running unit would, and sends the backlog. It tries to store the roster
after each 30 s, and gives up, naming what is unsaved, only when all is saved or nothing more was.

| Option, none of them built | Why not |
|---|---|
| Store only the new records, in the outbox's spare room | That is 16 KiB, and a unit may have missed any number of enrolments |
| Write over the file in place | A power cut would leave no roster, and local folders share the file by a hard link |
| Hold back room for a second roster | Every unit pays, and a folder that is already full gains nothing |

**Test.** `ExportIngestTest.joinSendsTheBacklogOfAUnitThatCannotStoreTheRoster`, seen to fail without the fix. The script, which fills a real disk, now exits with 0.

**Cost.** On a full disk `join` needs hubs that can save, and the unit must not be open elsewhere.
