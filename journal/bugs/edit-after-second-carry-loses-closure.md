# An edit after a second carry lost a closure

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** A form was carried, edited, and carried again. An edit that moved its closure back to the first road got 201 and wrote no report there, so the road was a go.
An edit of a remark put the sum in doubt.

**Cause.** The first edit listed the id of the middle copy. The third key's copy has only its own id and the first key's, so the gateway took the replaced records for standing.
No story of `PhoneReportsModelTest` had a carry.

**Fix.** An edit lists a copy by its origin as well as its id, so the log alone says what has been replaced.
The check for records that only withdraw denied ones took each listed id for a position in the unit's own log. It now looks the records up.

| Other idea | Why not |
|---|---|
| Have `carry` leave the successor a table of ids | A restore from an earlier backup loses it, and a carry under the same key has no successor |
| Have `carry` rewrite the lists | A protected record's digest covers its list, so each later edit would pass for a change |
| List only the origin | `partly_denied` and the unit's check of denials go by the id |

**Test.** `PhoneReportsModelTest.anEditReplacesItsFormHoweverOftenThatWasCarried`. Without the fix, 48 of its 100 stories fail.

**Cost.** One more id for each carried record that an edit replaces. A unit whose grant does not let it supersede other units' records on both keys lists only the id, since the edit would be refused.
A second carry can then still show the fault. The first carry needed that right for the copy's key, so this takes a grant that was narrowed since, or an edit that leaves its area.
