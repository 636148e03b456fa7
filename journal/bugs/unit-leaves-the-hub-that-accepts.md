# In a partition, a unit leaves the hub that accepts its records

Status: open

**Found by** the script `service/unit-leaves-the-hub-that-accepts`, on release 0.4.0.

**How it shows.** The unit reaches several hubs, too few to save. None accepts its new records for over 10 s, though their processors are idle.

**Cause.** `Failover.welcomed` moves whenever a save is overdue. Each new hub is first sent all that is unsaved, and new records wait behind that.

**Test.** None in the repository.
