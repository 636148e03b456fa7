# Edits that arrived in reverse buried a closure

Status: fixed

**Found by** a tester, with the script `edits-in-reverse-bury-closure`.

**How it showed.** A phone's last edit closed a road, and arrived before an earlier edit. The road was open, and gave a go.

**Cause.** A phone has at most three candidates, and all its other reports were taken for ended.

**Fix.** A report is ended only by one that arrived later and was made after its last change, or by a `set` that resolves the key. Any other that differs from a candidate is a `hidden_report`.

**Test.** `phones.txt`.

**Cost.** Only a phone's last 16 open reports on a key are searched. Searching all failed `BoundedReadsTest`, where a clock runs backwards.
