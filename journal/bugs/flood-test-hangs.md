# The test of flooded hubs sometimes never ended

Status: fixed

**Found by** CI, which ran into its limit of 90 minutes. The same code had passed twice by hand, the test in 104 and 109 s.

**How it showed.** The log ended in an endless run of "that message is not one between hubs". So the liar's present lie
had stopped changing at a unit's message, while the hubs were well and the honest unit went on.

**Cause.** It was in the test. Its flooding unit never reads its link, and it closed the TCP socket to end each burst. A
`CircuitLink` keeps eight arrivals for its reader, and then its own threads wait. Once a hub had answered eight `Hello`s,
no thread was left to see that the socket had closed. If 4 MiB were unsent just then, `send` waited for good. A real unit
always reads, and ends a link by closing the link, which wakes the sender.

**Wrong guesses.** That the lying hub could not be closed because it wakes each millisecond, and that `decide` hung.
A dump of the threads showed the flood in `CircuitLink.send`.

**Fix.** The test closes the link as well as the socket. Its messages, seed, rounds and assertions are as they were. Every
test is now also interrupted after 15 minutes, with a dump of the threads. A wait that ignores interrupts would still hang.

**Test.** With only units' messages and 60 rounds, the old test hung in its second round, and the new one passed all 60.
