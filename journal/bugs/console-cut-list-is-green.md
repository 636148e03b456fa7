# A list that is cut short is green

Status: fixed

**Found by** the independent test of the console at f41f734.

**How it showed.** "Contested keys" of 10,500 said "Nothing found".

**Cause.** The label looked only at the copy.

**Fix.** It says PARTIAL LIST, and is not green.

**Test.** The console's test "a list that is cut short is not green".
