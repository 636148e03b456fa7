# `status` listed a settled fork of the roster

Status: fixed

**Found by** [the first trial of installing](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** `Forks` named the roster for ever after `resolve-fork` or a recovery.

**Cause.** It counted branches, and a hub keeps the abandoned ones.

**Fix.** The roster is listed only while no branch has been chosen.

**Test.** `RosterCommandsTest.aForkIsNotSubmittedAndOneThatGetsInIsResolved`. The upgrade tests, whose clusters have a settled fork, no longer expect it to be listed.
