# A form with a placeholder waybill counts twice across releases

Status: open

**Found by** a tester's script, `placeholder-form-counts-twice-across-releases`, in five runs of five.

**How it shows.** A phone sends one form, whose waybill is `N.A.` or `n/a`, to a unit of 0.4.0 and to an upgraded one.
It counts twice with no doubt, and a take of the double is a go. It counts once if the waybill is blank, or if both units run 0.4.0.

**Cause.** `FormRules` now takes a placeholder for no waybill, and names the add by the form's instance id. The old unit named it `N.A.`.
Both adds have names, so `entered_twice` does not compare their request ids.
By the code, the same holds long after the upgrade, if the phone sends such a form again to a new key, as it is told to before an edit. That was not run.

**Likely fix, not tried.** `entered_twice` should also compare the request ids of a phone's adds when their names differ. That would give a doubt.

**Test.** It has no test yet.
