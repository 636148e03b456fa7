# A contested key meets what every candidate meets

**The problem.** Any difference between two units' values contests a key, even in a remark. Two teams that wrote `{"state": "open", "note": "dry"}` and
`{"state": "open"}` gave a no-go on `state=open` until someone ran `resolve`. The more teams confirmed a road, the less likely a go was.

**The rule.** Whichever candidate is true, the requirement holds, so nothing is guessed. Decisions of version 4 use it. Earlier ones are checked as they were made.

| Case | Choice | Why |
|---|---|---|
| An abridged row leaves out some candidates' values | Not met | The one that was left out may say "closed" |
| `@age` | Each distinct value must have a report that is young enough | With only the newest judged, `@age<=6h` alone would pass on a key whose rival value is a week old, and the rule would have an exception to explain |
| Equal reports | They are one value, as young as the newest | As on a key that is not contested. Otherwise a third team's agreement could turn a go into a no-go |

**Test.** `RequirementTest.aContestedKeyMeetsWhatEveryCandidateMeets`, and the two after it.
