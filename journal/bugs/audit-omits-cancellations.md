# `audit` showed cancelled trucks as if they had gone

Status: fixed

**Found by** a list of leads from the search of 0.5.0.

**How it showed.** Its report never mentioned a cancellation.

**Cause.** It did not look at whether a decision was superseded.

**Fix.** Such a go or override gets the caution `cancelled`.

**Test.** `AuditModelTest.aCancelledTruckIsListed`.
