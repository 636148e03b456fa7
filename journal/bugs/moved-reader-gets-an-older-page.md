# A reader that moves in the middle of an answer stops with an error

Status: fixed

**Found by** `MovingReadersTest` on a machine with a load average over 200.

**How it shows.** `query` prints its first page, moves to another hub, and says that the hub withdrew its proof.

**Cause.** From reading the code: a hub whose index is behind answers at an older frontier. The client took that page, and the check on pages' roots then refused it.

**Fix.** The client asks that hub again until the page has the wanted root. No test holds the index back to show it.
