# An unchanged edit contests a plain key

Status: fixed

**Found by** the script `phones/unchanged-edit-contests-plain-key`, on release 0.4.0.

**How it showed.** A form made one `set`. An edit of its remark contested a resolved key.

**Cause.** Each version had to have a record.

**Fix.** A version may have none. See [the design](../notes-from-the-log.md).

**Test.** `PhoneEditsTest.onlyAnEditThatChangesAnOlderReportContestsANewerOne`, and `PhoneReportsModelTest`.
