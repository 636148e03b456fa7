# A value such as `<5` could not be filtered

Status: fixed

**Found by** a tester, with the script `age-band-cannot-be-filtered`.

**How it showed.** `age=<5` was refused as an unknown operator, also from Java.

**Cause.** Every sign after the field was taken for the operator.

**Fix.** Such a value goes in double quotes, which the Java client adds. `=<` is still refused, since it is mostly a slip for `<=`.

**Test.** `QuestionsTest.aValueThatStartsWithASignGoesInQuotes`.

**Cost.** The client refuses to send such a filter to an older hub, which would look for the quotes too.
