# A restore gives one phone another's number

Status: fixed

**Found by** the script `phones/restore-gives-phone-anothers-number`, on release 0.4.0.

**How it showed.** After a restore, one phone's "open" replaced another's "closed", with no contest.

**Cause.** Their names had one hash, and the restored folder did not know that the number was taken.

**Fix.** Each `device` in the log claims its number before any new one is given.

**Test.** `PhoneReportsModelTest`, two of whose phones have such names.
