# A form with no title spoilt every phone's list

Status: fixed

**Found by** the script `untitled-form-spoils-every-phones-list`.

**How it showed.** The unit listed the form with an empty name. Collect throws away a whole list that has such an entry.

**Fix.** The form's id stands in for its title. Refusing the form would have kept a usable one from the phones.

**Test.** `FormRulesTest.aFormWithNoTitleIsListedByItsId`.
