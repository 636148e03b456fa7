# Hubs that are all 4 s apart, on lossy links, save far too slowly

Status: open

Found in the timed simulator, while the bugs of links were being fixed.

**How it showed.** Five hubs with 2 Mbit/s, 2% loss and round trips of 4 s between all of them were given ten
records of 1 kB a second for 100 s. Thirty seconds after the end, 373 of 1,048 were saved in one build, and 47
in a later one. The links stayed up, and in the first run the hubs were still gaining records.

**Cause.** Not established. The trace shows that the pacer starts at 9 kB a second on so long a path and needs
about 30 s to reach 90, and that the other hubs fall far behind the first.

**Test.** `DamagedLinksTest.hubsThatAreAllFarApartOnLossyLinksKeepUp`, which is expected to fail.
It has not been tried on real hubs.
