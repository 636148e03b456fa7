# `roster submit` exited with 0 while it said that the hand-over was not done

Status: fixed

**Found by** [the independent check of the field features](../independent-check-of-the-field-features.md), for a forced recovery on a busy machine. A script that then stopped the retired hubs could have lost records.

**Cause.** The exit code looked only at the copies. The command gave up on a hand-over after 5 s, in case it waited for hubs that had yet to join.

**Fix.** It exits with 3 whenever it says so. If no hub joins or leaves, it waits for all of `--wait`. It speaks of retired hubs only if there are some.
It also asks about the record that began the epoch. Before, any later change was called "NOT done" while hubs were down, though they had taken over long ago.

**Test.** `RotationTest.aRecoveryIsNotDoneUntilItsHubsHaveTakenOver`.
