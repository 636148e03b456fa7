# A lying hub hides that a count already has the dispatcher's unsaved record

Status: open

**Found by** the fixing of [liar-hides-crossed-count](liar-hides-crossed-count.md), as its limit. It follows from the code, and has not been run.

**How it would show.** The dispatcher's clock is fast. A count covers or includes its unsaved take or addition, and yet is dated before it. Another report is dated between the two. The dispatcher
sees only that report, and applies its record a second time. An honest hub's newest answers would stop a wrong go, and a liar keeps them back. For an addition, the count must also lie past the first page of the key's history.

**Cause.** No short answer names the winning count, so the dispatcher goes by dates.

**A fix to try.** A query for the winning count, confirmed like the rest. It would also end the wait on a long key that another unit has reported on since.

**The way around.** Run `flush` before `decide`.
