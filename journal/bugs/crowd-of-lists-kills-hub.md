# A crowd of large lists kills a hub

Status: fixed

**Found by** a tester's script, `crowd-of-lists-kills-hub`.

**How it showed.** 1,500 readers each asked for a different page of 2 MB, and the hub ran out of heap.

**Cause.** Lists are made on threads of their own while the reader's turn is lent out. Finished ones then waited for a turn, behind all new reads and in any number. Long reads of one key did the same.

**Fix.** A reader takes one of twelve places before the work, and keeps it until it has its turn back. From there on [its lease](../room-for-answers.md) counts the answer.

**Cost.** None was measured. A long read now ends when its reader leaves, and the next one uses the verdicts that it had reached.

**Test.** `AnswerPlacesTest`, in which no reader gets its turn back, and `StalledReadsTest.lists`.
