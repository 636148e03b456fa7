# Two tests raced the hang-up on a revoked phone

**Found by** CI: `PhonesTest` got the end of the stream where it expected 401.

**Cause.** Once a second, a unit closes the connections that it had admitted for a phone that is now revoked. One test sent on such a connection. In the other, a restored unit
admitted the connection, and then read of the revocation in its log. Our first guess, a connection kept from before the restart, was wrong: that phone had made none.

**Fix.** The product is right, since a phone keeps a form that got no answer. The tests allow one hang-up, and require 401 on the next connection, which is never admitted and so never closed. A third test, written meanwhile, had the same race.

**Cost.** None.
