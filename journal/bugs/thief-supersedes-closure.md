# A thief's record supersedes a closure, and the road gets a go

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The hubs lacked the cut-off of the revocation.

**Cause.** Only the authors of the remaining candidates were checked.

**Fix.** In decisions of version 3, a key with an overruled report gives no go while any cut-off is lacking. A
thief who supersedes the stolen unit's own report from another key still goes unnoticed, since that is not
overruled.

**Test.** `OwnRecordsTest.aClosureThatAThiefMayHaveSupersededGivesNoGo`. It was not run without the fix. The
script exits with 0.

**Cost.** An answer does not say who overruled, so an honest resolution blocks too until the cut-off arrives or
is corrected.
