# A hub 4 s away never links again

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** It worked until an outage, and never after.

**Cause.** A dial was given 3.5 s. Also, the handshake's 7 s of silence counted from the dial, so it had to hold
two round trips.

**Fix.** Every second dial waits 7 s, as long as an open link may be silent, and the silence counts from the
dial's answer. A route through neighbours that ends unheard gets up to four times as long on the next try.

**Test.** `IdleTimerTest`, which fails without the fix. The dial's wait is shown only by the script, since
no test here can delay a TCP handshake. The script exits with 0.

**Cost.** A link that heals during a long dial may be found up to 4 s later. Hubs over 7 s apart still do not
link directly.
