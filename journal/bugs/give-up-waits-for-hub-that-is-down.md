# `--force --give-up` waits for a hub that is down, if the others have rot

Status: fixed

**Found by** a review of [give-up-waits-for-rotten-record](give-up-waits-for-rotten-record.md), as a lead. Repeated on processes.

**How it showed.** Of three hubs one was down, and two had the same rotten record. After `--force --give-up` they neither saved nor proved, though two are enough for both.

**Cause.** A hub cut a damaged log back only once `R` *other* hubs lacked the record. Settling needs `R` with the hub itself.

**Fix.** Both need the same `R`. Among so many hubs, either one has a good copy and gives it, or all lack it. A hub that returns with the record brings it back.

**Cost.** One hub fewer is heard before a record is given up. The authority has declared that loss, and the change does not expect the record.

**Test.** `LastCopyTest.aHubThatIsDownHoldsUpNoneOfTheOthers`, which stalled without the fix. The run on processes is right.
