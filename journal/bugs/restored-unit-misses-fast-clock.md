# A fast phone's edit contested a key for good after a restore

**Found by** seed 100518 of `PhoneStory`, once it had a clock far ahead again.

**How it showed.** The phone's later reports never ended the edit's, so the key stayed contested until it was resolved. It was never released.

**Cause.** A clock that is far ahead has a number of its own. A restored unit learns of it from the original's `set`, and this original had none.

**Fix.** With no such record, the edit's own clock decides.

**Test.** `SubmissionsTest.aRestoredUnitKnowsAFastClockByAnEditIfTheOriginalHadNoReport`.

**Cost.** None.
