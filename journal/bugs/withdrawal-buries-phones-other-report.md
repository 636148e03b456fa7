# Moving one report buried the phone's other

Status: fixed

**Found by** a tester, with the script `withdrawal-buries-phones-other-report`.

**How it showed.** The office moved an "open" to another road. The same phone's closure went too, and there was a go.

**Cause.** Any record of another unit that superseded a report ended all earlier ones of that phone.

**Fix.** The doubt of [edits-in-reverse-bury-closure](edits-in-reverse-bury-closure.md).

**Test.** `phones.txt`.

**Cost.** One `resolve` ends the doubt.
