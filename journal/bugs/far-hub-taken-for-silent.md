# A reader took a far hub for a silent one

Status: fixed

**Found by** a cut-down run of `depots.json`.

**How it showed.** Verdicts over thin links took 7.4 s at p90, where they now take 3.8. No answer was wrong.

**Cause.** Where something near the reader answers TCP's handshake, the reader saw no round trip, and soon repeated its request at other hubs. [The journal](../dispatch-on-bad-links.md) has the runs.

**Fix.** The least time of a TLS handshake counts as a round trip too.

**Test.** None, since it takes a real clock. `depots.json` shows it.
