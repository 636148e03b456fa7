# A correction let an override take stock that was not there

Status: fixed

**Found by** the script `correction-lets-override-pass-shortage`.

**How it showed.** With no link, a depot corrected 500 tents to 50, and an override took 540. A ledger that was imported again, and a waybill that the sender had entered too, did the same.

**Cause.** `LastKnown` added each later amount to the mirror's sum, and took off nothing that it replaced.

**Fix.** [An override goes by the real merge](../all-that-an-override-has-seen.md) of the unit's own records, and counts no gain that another unit may have entered.

**Cost.** On a sum that other units write too, goods that were entered under a name during the outage can be taken only with `--despite`.

**Test.** `OverrideModelTest`.
