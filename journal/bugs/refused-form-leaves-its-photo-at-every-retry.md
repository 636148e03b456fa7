# A refused form left its photo at every retry

Status: fixed

**Found by** a trial of 0.5.0 on real processes.

**How it showed.** Twenty tries of a form that was over the quota left 40 MB at the unit, for a day.

**Cause.** Some refusals were checked before the files were copied, but the quota only after.

**Fix.** Whatever stops the append, the copies that were made for it are deleted.

**Test.** `PhoneFaultsTest.aFormThatIsOverTheQuotaLeavesNoFile`.
