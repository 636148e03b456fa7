# A revoked phone finishes an open request

Status: fixed

**Found by** the script `phones/revoked-phone-ends-open-request`, on release 0.4.0.

**How it showed.** A phone sent the head of a request, was revoked, and half a minute later sent a body that reopened a road.

**Cause.** The password was checked only when the head came.

**Fix.** It is checked again just before anything is written. `PhoneConnections` also closes a revoked phone's connections within a second.

**Test.** `PhonesTest.aPhoneHasFewConnectionsAndLosesThemWithItsOpenRequestsWhenRevoked`.
