# Level 0.5.1

**Problem.** New doubts need a new version of queries. A checker must know from the roster which version an answer owes, or a hub could answer by the older rules and leave a doubt out.

It is a release level, by the means of [the last two](rolling-upgrade.md): a roster record that 0.5.0 passes over, one more bit of an inventory's counter, and a new name for links between hubs.

| Question | Choice | Other ways |
|---|---|---|
| How does a new cluster start at it? | The genesis record's request id. Its value and key are taken, and 0.4 and 0.5.0 compare each for equality | A second roster record would shift every position that a script gives to `--keep` |
| Do hubs of 0.5.0 stay in at the level? | No | They could still store and prove. But they cannot confirm the new answers, and a second rule for such hubs would be new code for old programs |
| Which level does a version work at? | The highest whose numbers are not above its own | The old rule cut a version to two numbers |

The unit's way of greeting a hub of 0.4.1 again in older words is deleted, with `PreviousHubTest`, since this release does not link with 0.4.1.
