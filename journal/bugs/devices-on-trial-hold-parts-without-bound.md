# Devices on trial hold parts of records without a common bound

Status: fixed

**Found by** reading `DeviceTrial`. It was not seen on a hub.

**Cause.** After a forced change, an invited device shows the last record that the roster expects of it, and a large one comes in parts. The wire allows one record's worth on a link, about 1 MB, and a unit may have four links. Nothing bounded the sum over units.

**Fix.** All trials share 16 MiB. A device whose part does not fit is told that the hub is restoring, and tries again on its next link.

**Cost.** With over sixteen such records on their way at once, some are sent again.

**Test.** `DeviceTrialTest`.
