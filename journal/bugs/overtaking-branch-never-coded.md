# A branch that became the longest was not coded where the old one was, and `sample` vouched for it

Status: fixed

**Found by** the independent test of the core at d230d364.

**How it showed.** A restored unit wrote a branch that outgrew its old one. A record near its start rotted at every hub.
`sample` said `available`, and no hub could rebuild the record.

**Cause.** Everything in coding went by a log and a position: the column files, how far coding had got, the request for a
certificate, and a survey's draws. The old branch's full stripe held the place, so neither branch was coded whole. The
[earlier fix](other-branch-vouches-for-lost-records.md) gave a branch only to records already known to be damaged.

**Fix.** A stripe's name has always included the log's root at its end, and now everything goes by that name.

- One rule, `Kinship`, says whether two prefixes are on one branch, are forked, or cannot be told apart by this hub.
- Each branch that a hub lists is coded (`CodedBranch`). Full stripes before a fork are shared, and kept once. A column
  replaces only one of its own branch. Others with the same start get files named `FROM-N.column`. Old files keep their names.
- `Locate` and every target carry a prefix that has the record. If the hub cannot tell that a stripe has a record that
  it misses, the verdict is at best `at_risk`.
- A survey draws from every branch (`SurveyRange`), and begins with any shorter branch that its peers list and it lacks.
- A column whose records the replica lacks is a gap, even if a longer branch is held. So all branches come back after every
  replica is destroyed.

**Rejected.** Coding the new longest branch in place of the old one would have been a smaller change. But the shorter
branch's records are saved and count, and two branches that grow in turn would be coded again and again.

**Cost.** `Locate` has one more optional field, in the unreleased version 3 of the wire. A fork costs each hub at most one
more column for the records that the branches share. A hub keeps the name of each of its stripes in memory.

**Limits.** The branches of a revoked log that hubs no longer list, past the eighth, are not coded: nothing in them counts.
A hub that lacks a shorter branch does not know where it forks, so it samples only that branch's last stripe.

**Tests.** `ForkCodingTest` forks and grows a log at random, and compares the columns and the survey with the stripes that the
rule gives. It then rots a record of each branch everywhere, and destroys every replica.
`VerdictsTest.aShorterBranchThatTheHubLacksIsSampledFirst`, and `SampleTest` for the files.
