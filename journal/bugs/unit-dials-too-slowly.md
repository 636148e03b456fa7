# A unit never links across a long round trip, and tries many hubs too slowly

Status: fixed

Found by the independent test of links at f41f734, as two leads.

**How it showed.** By the code, a dial was given up after 15 s, which is three round trips of 5 s. With 60
silent hubs, one dial a second left half untried when a wait of 30 s ended.

**Cause.** The unit could not tell a silent address from a slow handshake.

**Fix.** The link reports when TCP has connected. A dial then gets six more of the round trips that this took.
After three dials that have all met silence, the rest of the hubs are dialled within 5 s.

**Test.** `ThinLinkTest.aUnitSavesAcrossARoundTripOfEightSeconds` and
`sixtySilentHubsAreAllTriedWithinTenSeconds`. There is no script.

**Cost.** With no link at all, a unit tries every hub every 15 s. The hub's own limit on a silent handshake is a
separate matter (`long-path-never-relinks`).
