# `resolve --seen` refuses a unit's last record if that is a retry

Status: fixed

**Found by** an independent test of decisions, at 6aeda1ff.

**How it showed.** The operator gave each unit's last record, as the manual says. One was a `repeat`, and `resolve` exited with 2.

**Cause.** It wanted the position of the unit's last counted record.

**Fix and test.** Those of [seen-misses-forked-delivery](seen-misses-forked-delivery.md). Any record of the sum's history now vouches for
the earlier ones.
