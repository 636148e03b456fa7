# A slow clock at the dispatcher and its hub lets an old report pass

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** A report of 26 hours met `@age<=6h`.

**Cause.** The present was taken from the oldest witness.

**Fix.** In decisions of version 3 it is the latest time that the dispatcher or any counted witness gives.

**Test.** `OwnRecordsTest.aReportIsAsOldAsTheLatestWitnessSays`. It fails without the fix. The script
exits with 0.

**Cost.** A hub whose clock is fast makes reports look older, which [can cost a no-go](fast-witness-blocks-age.md).
