# Totals at other hubs made a decision a no-go

**Found by** a tester's script, `totals-at-other-hubs-block-dispatch`.

**How it showed.** While three hubs had totals confirmed, `decide` at the fourth got no confirmation.

**Cause.** Each hub had two workers for confirmations, and a total held one until it ended.

**Fix.** [Each sort of lane has its own workers](proved-total-blocks-dispatch.md).

**Test.** That bug's test covers the lanes. Every query takes the same time in the simulator, so only the script fills the workers with long ones.

**Cost.** Twice as many threads may confirm at once.
