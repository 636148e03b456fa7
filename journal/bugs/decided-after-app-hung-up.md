# A request whose app has hung up is still decided

Status: not a bug

A lead of the independent test of dispatch at f41f734. An app can also lose the reply after the decision is on
disk, so it must cope with this outcome whatever the unit does. It asks again under its ref, and gets a 409 if the
stock was taken. `DispatchApiTest` and `OwnRecordsTest.aRefTakesOnceWhateverIsRestoredAndARetryIsNeverANoGo` show
that.
