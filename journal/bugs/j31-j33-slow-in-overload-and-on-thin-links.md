# J31 and J33: slow saves and provisional reads in an overload, and on thin links

Status: not a bug

Recorded in [intake-in-overload.md](../intake-in-overload.md) and in the manual's figures. They are missed goals of speed. The question
here was whether saving or proving stops, or a label is wrong. Both were played again in the timed simulator, smaller than before.

| Run | Violations | Reads `complete` | Acknowledgment, p99 |
|---|---|---|---|
| Four draws of 12 hubs, at twice what their links carry for part of 40 s | None | 97.7 to 98.2% | 19 to 51 s |
| `thin-links.json` at a quarter of its size, with backlogs that return | None | 100% | 3.0 s, and 8.8 s at worst |

No violation means that every record was saved in the end, that every hub then proved, and that no `complete` read lacked a record. A hub
that cannot receive the stream is right to say `provisional`, and what the links cannot carry must wait. The figures are no better than
the goals, and no work was done on them.
