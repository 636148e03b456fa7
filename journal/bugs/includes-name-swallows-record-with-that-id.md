# A count of one waybill took in a record that had its number as an id

Status: fixed, before any release

**Found by** a tester's script, `includes-name-swallows-record-with-that-id`.

**How it showed.** `--includes 882` took in waybill 882, and also waybill 907 of an app that had given it the `id` 882. The sum was wrong, and in doubt.

**Cause.** [The fix for named records' ids](count-ignores-id-of-named-take.md) forgot that ids and names share no register.

**Fix.** Such a text is refused, as an ambiguous ref is, and the record id is asked for. Letting the name win was tried first. The sum was then right, but in doubt, since the merge sees both meanings too.

**Test.** `RefsTest.aNameThatAnotherRecordHasAsItsIdIsRefused`. **Cost.** One more command in that case.
