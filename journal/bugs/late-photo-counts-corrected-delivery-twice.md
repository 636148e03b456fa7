# A late photo counts a corrected delivery twice

Status: fixed

**Found by** the script `phones/late-photo-counts-corrected-delivery-twice`, on release 0.4.0.

**How it showed.** The office entered a phone's delivery of 100 under its waybill. After the photo came, or the remark was edited, the sum was 200.

**Cause.** Each version wrote all its amounts again, and nobody had superseded the new one.

**Fix.** `Revision` writes only the facts that differ from their records, whatever the op. See [the design](../notes-from-the-log.md).

**Test.** `PhoneReportsModelTest`, whose office corrects deliveries.
