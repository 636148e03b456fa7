# A form with a placeholder waybill counts twice across releases

Status: fixed

**Found by** a tester's script, `placeholder-form-counts-twice-across-releases`, in five runs of five.

**How it shows.** A phone sends one form, whose waybill is `N.A.` or `n/a`, to a unit of 0.4.0 and to an upgraded one.
It counts twice with no doubt, and a take of the double is a go. It counts once if the waybill is blank, or if both units run 0.4.0.

**Cause.** `FormRules` now takes a placeholder for no waybill, and names the add by the form's instance id. The old unit named it `N.A.`.
Both adds have names, so `entered_twice` does not compare their request ids.
By the code, the same holds long after the upgrade, if the phone sends such a form again to a new key, as it is told to before an edit. That was not run.

**Fix.** The request ids show that both adds are one line of one form. In version 2 of [the queries](../../spec/merge.md#old-and-new-readings-of-a-form), the new gateway's add makes the old one's void,
and a count that saw the old one takes in the new. If the two do not match line for line, as when only the old gateway has an edit, the sum is in doubt as `entered_twice`.

| Other option | Why not |
|---|---|
| Only compare request ids for `entered_twice` | A doubt after ordinary work. The ids also differ, in the rules' hash and perhaps the phone's name |
| Have the new gateway write the placeholder, and then mend it | Readers of 0.4.0 would lose deliveries again, and like amounts would be in doubt |
| Rename an old add whose name is a placeholder | It would put the list of placeholders in the signed rules, and every use of a name would depend on the query's version |
| Make the new add the void one | Another form's `N.A.` at the old unit would still swallow the delivery |

**Tests.** The transcripts in `forms.txt`, of which five failed before. `SecondVersionTwinTest` and the checker's random histories now have such forms.

**Cost.** The index has two more labels for such an add, and so a new version: a hub rebuilds it when it is upgraded. A reader or dispatcher of 0.4.0 asks in version 1, and still sees the double.
Two lines of one form on one key, which the old gateway added up, are in doubt.
