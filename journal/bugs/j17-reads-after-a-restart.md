# Reads might go back after a hub restarts

Status: not a bug

**Found by** the notes on [reads that went back](../reads-that-went-back.md), which end the promise at a restart.

Readers see only records that are synced and checked, and a restart keeps those. A busy hub's proof may stop at one of its own
inventories, but only at one of the present run, and that lists all that the hub started with. An index that is behind says so, as it
may at any time. So the manual's exception was needless, and is gone.

The fault simulator now holds every honest hub whose disk was not harmed to this, at each view after each start (`ShownRecords`).
