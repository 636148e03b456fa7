# A second table headed `key,2027` is imported as rows

Status: fixed

Kind: Wrong. A lead of the independent test of the latest fixes.

**How it showed.** On real processes, `key,value`, `A,1`, `key,2027`, `B,2` exited with 0 and added 2,027 to the key `key`.

**Cause.** Since [key-like-its-heading-refused](key-like-its-heading-refused.md), any number under a heading that is none showed the
row to be data. The key's heading was also known only in its own case.

**Fix.** A year or a date shows nothing, and the heading is known in any case. The file is refused with that line.

**Cost.** A real row whose key is its column's heading, and whose only number is from 1900 to 2099, needs the column renamed.

**Test.** Two files in `CheckedRowsTest.anUnclearFileIsRefused`. The earlier build takes both.
