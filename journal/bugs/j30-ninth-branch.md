# A copy of a unit that would start a ninth branch can write no more

Status: open

Found by the repo's own journal.

**How it showed.** Hubs refuse it, and tell it to export.

**Cause.** The limit keeps a stolen key from growing every inventory and proof without bound.

**Where it stands.** The limit stays, and no other was tried. Its records reach the hubs by `export` and
`ingest`, which [now works after a change of roster](unit-export-breaks-after-roster-change.md). Forks should be
rarer, since [`flush` no longer ends early](../settling-a-unit.md).

A hub cannot tell a ninth honest copy from a thief's, since both hold the key. Any bound has a first copy that it refuses.

**Test.** `ForkLimitTest.aNinthCloneSavesToo`, expected to fail.
