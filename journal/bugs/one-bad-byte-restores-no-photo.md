# One refused log kept every photo out of a restore

**Found by.** A tester, with the script `saved/one-bad-byte-restores-no-photo`.

**How it showed.** A bad byte in one unit's record on Monday made the hub refuse that log on Tuesday too. No unit's photos came back from
either file.

**Cause.** `ingest` threw for a flaw, a rival roster or a refused log before it came to the attachments.

**Fix.** It gives the attachments first, and reports afterwards. Once the hub has refused one, those beyond its frontier fail at once, since
the hub waits 3 s for each record that it lacks.

**Test.** `ExportFaultsTest.norDoesARefusedLog`.

**Cost.** None.
