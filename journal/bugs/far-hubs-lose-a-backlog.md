# A backlog stalls between hubs that are 4 s apart

Status: fixed

Found by `DamagedLinksTest.aBacklogCrossesHubsThatAreAllFarApart`, after a change that only made parity smaller.

**How it showed.** The first hub had taken all 8,020 records by second 280, and 150 s later only 5,207 were saved. Two seeds of eight stalled. Nothing was lost.

**Cause.** A hub drops live messages that a full window has held for 3 s, since the peer is by then pulling them from elsewhere. Here 3 s was less than the round trip in which
the window would have doubled, and no other hub had those records. The hub dropped 378 messages, and mending each gap took several round trips.

**Fix.** Messages are kept for five round trips at least, without queues. All 24 seeds tried now finish, in 223 to 335 s. Before the change that exposed it, they took 358 to 390.
