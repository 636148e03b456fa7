# A go passes a closure that is denied only because its unit was away

Status: open

**Found by** a review of the manual's limits.

**How it shows.** A unit reports a closure while out of reach, and its grant is narrowed before the report arrives. `decide` lists the closure as denied, and gives a go.

**Cause.** A denied report blocks no go, so that a thief cannot stop dispatch. That rule takes no account of an ended grant that covered the key. A no-go in that case is yet to be tried.

**Test.** None in the repository.
