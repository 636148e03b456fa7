# A link that is alive, and carries next to nothing, is never routed around

Status: fixed

Found by the independent test of links at f41f734, as a lead.

**How it showed.** In the timed simulator three hubs are up, and a save needs all three. Two of them share a link of 1 or
2 kbit/s, which answers pings, and both have a good link to the third. Of 1,048 records, none was saved. With no link at all
between the two, routing would have saved them.

**Cause.** A route was sought, and a routed message believed, only if there was no link.

**Fix.** A link is passed over for a route if the peer has echoed no inventory of the last 15 s and four round trips. An echo
needs both directions, so both ends come to that view together, and no message is added. The link is tried again after
two minutes, or if the route brings no echoes either. All 1,048 are now saved, the slowest in 16 s.

The first version had two faults, found by reading. A hub that nobody echoes, because its own link is full or it cannot sign
yet, would have found every link useless and asked nobody for routes. So the rule holds only while some peer does echo.
And if only one end changed over, the other would have ignored it until the retry. So a route needs echoes too.

**Test.** `DamagedLinksTest.aLinkThatIsAliveAndCarriesNextToNothingIsRoutedAround`, seen to fail without the fix.

**A second fix.** After a change to the congestion window that test failed: at 8 kbit/s a retry limped along for over 40 s, just inside
the limit. A link that is tried again now gets a third of the patience for a minute. Over six runs of 420 s, from 1 to 32 kbit/s, retries then
held saves up by 4 to 9 s.

**A third.** Signed greetings shifted the timing, and the two ends then changed over 5.3 s apart. The first gave its route up after 5 s,
since the other still ignored it, and they took turns for good. A route in place of a link now gets twice the link's patience. Having the
second end follow at once was the other way, but a liar could then have unseated any slow link. Twelve runs at 8 and 12 kbit/s passed.

**Cost.** Those seconds, every two minutes, for as long as the link stays so. A link whose echoes take just under 15 s is kept.
