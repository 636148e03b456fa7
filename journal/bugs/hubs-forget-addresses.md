# Hubs that restart with no name service never link

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Every name had worked, and no address had changed.

**Cause.** Only units told the address book which address had worked.

**Fix.** A hub does so whenever a link is made. For a call that it accepted, it keeps the caller's address only
if that hub's name leads there.

**Test.** `DiallerTest.aHubThatRestartsWithNoNameServiceLinksWhereItLastDid`, which fails without the fix.
The script exits with 0.

**Cost.** One look-up for each new link.
