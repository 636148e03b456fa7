# After a restore, the edit that followed an unchanged one got 409

**Found by** the design of [notes from the log](../notes-from-the-log.md).

**How it showed.** The phone was refused until it sent the unchanged edit again.

**Cause.** An edit names only the version before it. A version that changed nothing wrote no record, so a restored unit could not learn of it.

**Fix.** Such a version writes a `null` entry of the kind `phone-unchanged`, under the phone's name, and gets 201 once that is saved. Later versions do not rest on it.

A unit whose grant lacks that kind writes none, and there the 409 remains. An entry on one of the form's keys would add a row to that key's answer at every such edit, and a denied one would fail each `flush`.

**Test.** `PhoneStory` now forbids 409 for an edit of any version that got 201. `PhoneEditsTest.onlyAnEditThatChangesAnOlderReportContestsANewerOne` wanted an unchanged edit and its retry to add no record.
It now wants them to add exactly that one entry.

**Cost.** One small record for each such edit, which now needs a hub for its 201.
