# A test of resolving raced a real clock

Status: fixed

**Found by** CI on a machine with a load of over 200.

**How it showed.** `OwnRecordsTest.whatMovesWhileAResolutionWaitsForItsHubIsAddedToTheCount` was refused, since a record "may or may not have been counted".

**Cause.** The test saved a delivery of 2021 while the command waited for its hub. Such a record is taken as counted only if it arrives within two seconds, and real hubs took longer. The refusal was right.

**Fix.** That delivery is now in `CounterTest.anOldDeliveryThatArrivesAsTheAmountIsTypedIsPartOfIt`, which has a made-up clock.
