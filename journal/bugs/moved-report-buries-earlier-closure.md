# A moved report buried an earlier closure

Status: fixed

**Found by** a tester, with the script `moved-report-buries-earlier-closure`.

**How it showed.** An edit moved a report to another road, and the phone's earlier closure did not return.

**Cause.** A `log` entry on the key carried the `supersedes`, which settled the key.

**Fix.** The doubt of [edits-in-reverse-bury-closure](edits-in-reverse-bury-closure.md): only a `set` resolves a key.

**Test.** `phones.txt`.

**Cost.** One `resolve` ends the doubt.
