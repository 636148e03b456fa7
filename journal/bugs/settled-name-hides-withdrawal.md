# A reader dropped `still_counted` along with `name_conflict`

**Found by** a reading of `SharedNames.settle`.

**How it showed.** Two units entered one protected delivery with a file, and one withdrew it in vain. A reader who could open both saw no doubt.

**Cause.** A row has only its first cause. The reader found that the two agreed, and dropped the row.

**Fix.** It keeps the doubt if one of the additions is superseded. `Grounds.doubt` drops nothing, so no go was affected.

**Test.** `SharedNamesTest`.

**Cost.** The doubt has the name of the first cause.
