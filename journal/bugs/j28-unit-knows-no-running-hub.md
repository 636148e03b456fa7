# J28: a unit whose roster names no running hub cannot find the cluster

Status: not a bug

Recorded in [simulator.md](../simulator.md).

Such a unit knows no address at which anything answers, and hubs cannot call units, which have no open port. No protocol can help
it without one new address from outside. `muster join --via` gives it that, and keeps its data, as the manual says. Its records
wait in the outbox meanwhile, and none is called saved.

**Test.** `RosterCommandsTest.aUnitWhoseHubsHaveAllBeenRetiredFindsTheNewOnesByJoiningAgain`.
