# A count that was not UTF-8 landed on another key

**Found by** the script `count-not-in-utf8-lands-on-other-key`.

**How it showed.** A count posted in windows-1252 was saved under a key with U+FFFD, and the real key kept its old sum.

**Cause.** With our settings, Jackson reads bytes through the JDK's lenient decoder.

**Fix.** Request bodies, JSON lines, URLs and the key lists of `erase` all pass through `Utf8Text`, which refuses bad bytes.

**Test.** `ImportTest.anAppImportsThroughARunningUnit`.

**Cost.** A body in UTF-16 is refused too.
