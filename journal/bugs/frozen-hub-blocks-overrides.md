# Takes wait for a frozen hub one after another

Status: fixed

**Found by** the independent test of dispatch at f41f734, as a lead.

**How it showed.** In the code: each take waited out the hub's timeout under the lock on taking, and 16 of them
held all of a unit's places for decisions.

**Fix.** A take first asks the hub for its status, outside the lock. If nothing comes, it is decided unread.
Reading outside the lock was rejected: a retry could then be told no-go while the first request went on to take the
stock.

**Test.** `OwnRecordsTest.takesWaitForASilentHubSideBySide`, which fails without the fix.

**Cost.** One more request for each take. Takes that were already waiting for the lock when the hub froze still
time out in turn.
