# Backlogs at two restarted hubs sent the others over to pulling

Status: fixed

**Found by** `past-the-limit.json` on sixty machines, where up to 32 of 48 hubs stopped taking pushes after the power cut.

**Cause.** A hub stops pushes when it is far behind. It counted what any `b + 1` neighbours each list beyond it, even in different logs. A restarted hub lists its unsaved backlog, so two of those were enough.
Every hub then pulled both backlogs from their holders, which decline nothing to a hub that takes no pushes.

**Fix.** It goes by the neighbour that is `W`th furthest ahead, and counts only what the one before that lists too. The exact count, of what `W` hubs list in each log, would sort 59 sizes for each of 11,000 logs twice a second.

With 90,000 records at each of two hubs of eight, the simulator was normal again after 34, 33 and 44 s, with three seeds. It now takes 20, 20 and 21, with [a calmer choice of relays](../relays-that-are-behind.md) too.

**Test.** `ListedBacklogTest.thoseAtTwoRestartedHubsSendNoOtherOverToPulling`.
