# A late photo counted a casualty twice

**Found by** a tester's script, `late-photo-counts-casualty-twice`.

**How it showed.** A form's photo came after its edit. `query --count` then said 2 for one casualty, in no doubt. It was never released.

**Cause.** The photo goes on a `null` entry of the form's own key, and a count took that for a row.

**Fix.** A filter or count of query version 2 has no row for an entry whose request id starts with `phone/` and ends in `/files`. The id is used since a sealed value cannot be seen.
Another kind for such entries was rejected, since an erasure of the key would miss them. So was superseding them at once, since the answer would then not list the file.

**Test.** `QuestionsTwinTest` and the second checker's `random.test.mjs` now draw such ids, and `NaiveSelection` leaves them out.

**Cost.** Hubs build their saved tables of columns again, once.
