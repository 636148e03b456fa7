# `sample` said "available, 100%" when every record was gone

Status: fixed

**Found by** the independent test of the core at d230d364.

**How it showed.** All four hubs lost `data/`. `sample` exited with 0, having sampled only the roster, while
`sample --unit u0` said `at_risk`.

**Cause.** A log with nothing to sample had to be shown empty only if it was named, and only if there were no findings. The
roster always gives one.

**Fix.** If any log gives nothing to sample, the verdict is at best `at_risk` unless `W` hubs that have lost nothing are
heard. One of those would list any saved record.

**Rejected.** Asking `W` hubs to list each such log as empty, as for a named one. A unit's first record, while it spreads,
would then put the whole cluster at risk.

**Cost.** With a unit that has never written, a hub that hears fewer than `W` sound hubs no longer says `available` for
the whole cluster. Each stripe still has its own verdict.

**The same mistake elsewhere,** found by reading.

- The console said "Nothing to sample" whenever there were no stripes, even if the verdict was `at_risk`.
- A hub keeps one verdict for each log with a gap. Good news of one gap displaced the loss of another, so `status` and
  provisional answers said that what the hub lacks is available. A worse verdict now stays while its own gap does.

**Tests.** In `VerdictsTest`, `logsAreNotShownEmptyByHubsThatHaveLostTheirData` and `goodNewsOfOneGapDoesNotHideALossInTheSameLog`.
In `console.test.mjs`, "a sample of nothing is at risk if the hub says so".
