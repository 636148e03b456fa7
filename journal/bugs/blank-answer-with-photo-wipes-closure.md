# A blank answer with a photo wipes a closure

Status: fixed

**Found by** the script `phones/blank-answer-with-photo-wipes-closure`, on release 0.4.0.

**How it showed.** A form that had only a photo set a closed road to `null`.

**Cause.** A record was made for the sake of its file. An object whose answers were all blank set `{}` in the same way.

**Fix.** A blank `set` or `add` states nothing. The files of a plain `set` go with the form's `log` entry, if it has one, and others on a record that changes no value. The first try always did the latter, which put a needless row in the road's answer.

**Test.** `PhoneReportsModelTest`, whose states and amounts may be blank.
