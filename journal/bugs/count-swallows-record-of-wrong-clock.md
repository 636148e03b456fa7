# `count` can swallow a record that a wrong clock made during its wait

Status: open

**Found by** the fixing of [a wider case](fast-clock-take-lost-during-count.md).

**How it shows.** A take or delivery that is made while `count` waits for its hub passes for counted, with no doubt.

**Cause.** Only its date tells such a record from an earlier one. A date in the future is not judged after a read of under two seconds, or in an imported row.

**Test.** None in the repository.
