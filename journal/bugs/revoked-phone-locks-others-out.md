# A revoked phone locks the others out

Status: fixed

**Found by** the script `phones/revoked-phone-locks-others-out`, on release 0.4.0.

**How it showed.** A phone opened 1,100 connections, and kept them after it was revoked. Every other phone got 503.

**Cause.** A connection counted as a phone's for good once it had shown a password, and one phone could have all 1,024 places, revoked or not.

**Fix.** `PhoneConnections` allows a phone 64, closes the longest unused beyond that, and closes all once the password ends.

**Test.** `PhonesTest.aPhoneHasFewConnectionsAndLosesThemWithItsOpenRequestsWhenRevoked`.

**Cost.** Over 64 phones that share one QR code, and send at once, make each other try again.
