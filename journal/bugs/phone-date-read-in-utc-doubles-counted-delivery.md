# A phone's date was read in UTC

Status: fixed

**Found by** a tester, with the script `phone-date-read-in-utc-doubles-counted-delivery`.

**How it showed.** At UTC+8, a delivery with the day's date was dated after that morning's count, and was added again in no doubt.

**Cause.** A date stood for midnight in UTC.

**Fix.** It starts at the offset of the form's finish. With none, that of an amount starts at UTC+14, which may raise a doubt and cannot hide one.
An edit from another zone, or of a record of release 0.4.0, would then have seemed to change the time. So a date is unchanged if it may start at the record's time.

**Test.** `SubmissionsTest.aDateStartsInThePhonesZoneAndAnEditFromAnotherZoneKeepsIt`, and one in `FormRulesTest`.

**Cost.** In UTC, such a record may show the day before.
