# The simulator's administrator handed a forced change to one hub, and never again

Status: fixed

**Found by** `muster sim --seeds 93002641 --attaching`: "h0 is retired, and has not been told the roster".

**Cause.** To give up a destroyed hub's shares, the administrator forces a change, and submits it to any hub that is not switched off. That may be the destroyed one. In this run no hub ever took over for the change, so none had it to tell.
Everywhere else the administrator goes on submitting until the hubs have settled.

**Fix.** It now does so here too, before it waits for the retired hubs. That wait and its limit are unchanged.

**Test.** `SimulationTest.everySeedThatOnceFailedPasses`.
