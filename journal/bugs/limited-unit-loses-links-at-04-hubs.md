# A limited unit loses its links to hubs of 0.4.0

Status: open

**Found by** a tester's script, `limited-unit-loses-links-at-04-hubs`.

**How it shows.** A unit with a grant is upgraded before its hubs. After each save the hub drops its link, and an append takes 5 to 7 s.

**Cause.** The unit asks which of its records are denied, and a hub of 0.4.0 closes a link on a message that it does not know. Both builds name the same release in their certificates, so the unit cannot tell them apart.

**What is left to do.** Once `Release.VERSION` has moved on, `Driver` and `OwnLogRequests` should ask no hub whose `Tls.peerVersion` is 0.4.0. No test here shows the bug, since it needs a hub of that release.
