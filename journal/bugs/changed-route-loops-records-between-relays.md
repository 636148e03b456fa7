# Two relays passed a hub's records back and forth after its route changed

Status: fixed

**Found by** the script `changed-route-loops-records-between-relays`.

**How it showed.** h0 reached only h1, and then only h2. For 2 to 4 s the two sent 1.5 to 13.6 MB a second, where 0.16 was usual.

**Cause.** A relay takes a neighbour to be behind it for 5 s after it last passed on an inventory. So each was behind the other, and neither looked for repeats.

**Fix.** A relay passes a bundle on once. Leaving out the sender would not end a ring of three. Passing on only what was stored would not do for records that wait beyond a gap.

**Cost.** A relay remembers 16,384 marks, about a megabyte. A bundle that its hub sends again unchanged passes only the first relay, and is pulled from there.

**Test.** `ChangedRouteTest`.
