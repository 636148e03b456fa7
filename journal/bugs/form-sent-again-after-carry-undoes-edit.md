# A form that was sent again after a carry undid its edit

Status: fixed

**Found by** a review, which reported a wrong sum, in doubt, after an edit at a successor whose cut-off had kept the form. It gave no script.

**The search.** The first guess was that the last edit misses the old key's records. It does not: six forms on real processes of 0.4.1, at two cut-offs, and 200 random stories were all right once the edit had its 201.
The sum was wrong on the way there. The successor refuses an edit until the phone has sent the earlier versions again, and it wrote each of those as news. So the first version's amount came back beside the edit that the old key had taken.
It stayed so unless the phone also sent every later version. With the sum checked after each sending, 59 of 100 stories failed.

**Fix.** `carry` already tells the successor of the old records. A version that is older than one which the cut-off keeps is now past, and writes no fact.
The first try answered 409 to such a version's second sending in 3 of 200 stories, since it looked for facts that had never been written.

**A second cause.** `carry` read only notes of today's form. A gateway that had last served phones under 0.4.0 handed on nothing, so its amounts stood beside the edit. Its notes are now converted first.

| Other option | Why not |
|---|---|
| Hand the successor the notes themselves, so that nothing is sent again | It would say "saved" of records in another log, for which it has no receipts |

**Tests.** `CarriedFormsTest.noSendingAfterACarryUndoesAnEditThatTheCutOffKept` and `SubmissionsTest.aSuccessorIsToldOfAFormThatOnlySuchNotesHave`.
