# An import over HTTP with a missing proof file was a 503

Status: fixed

**Found by** bad input to a running unit. `seen=zz` gave 503 and `{"error": "zz"}`, which an app would retry for ever.

**Cause.** Only the command line put a missing file into words.

**Fix.** It is a 400 that names the file.

**Test.** The HTTP case of `ImportTest`.
