# A limited unit loses its links to hubs of 0.4.0

**Found by** a tester's script, `limited-unit-loses-links-at-04-hubs`.

**How it showed.** A unit with a grant was upgraded before its hubs. After each save the hub dropped its link.

**Cause.** The unit asked which of its records are denied, and a hub of 0.4.0 closes a link on a message that it does not know.

**Fix.** A unit puts no such question to a hub whose certificate names 0.4.0.

**Test.** `GrantCommandsTest.aHubThatCannotTellOfDenialsIsNotAsked`.

**Cost.** At such a hub, a unit cannot learn which records are denied.
