# An edit of a remark buries a protected closure

Status: fixed

**Found by** the script `phones/remark-edit-buries-protected-closure`, on release 0.4.0.

**How it showed.** In an erasable kind, an edit of one form's remark ended a closure that was made by editing another.

**Cause.** A protected `set` was always written again, and became the phone's last edit.

**Fix.** `Revision` writes only the facts that differ from their records, whatever the op. See [the design](../notes-from-the-log.md).

**Test.** `PhoneReportsModelTest`, whose odd seeds protect every kind.
