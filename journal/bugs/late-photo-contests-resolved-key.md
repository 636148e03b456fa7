# A late photo contests a resolved key

Status: fixed

**Found by** the script `phones/late-photo-contests-resolved-key`, on release 0.4.0.

**How it showed.** The photo of a `set` came after a dispatcher had resolved the key, and contested it again.

**Cause.** The report was written again to carry its file.

**Fix.** The file goes on a `log` entry of that key, with the value `null`. See [the design](../notes-from-the-log.md).

**Test.** `PhoneReportsModelTest`, and `PhonesTest.aLatePhotoOfAReportIsNoChoiceAndStopsNoGo`.

**Cost.** A dispatcher of 0.4.0 gives no go on a key that has such an entry.
