# A forced change expects only what the named hub holds

Status: open

**Found by** the independent test of hubs at f41f734, as a lead.

**Cause.** `--force --hub` signs the frontier of that hub. If another survivor holds more, `R` new hubs can
settle and prove without it until they hear from that survivor. This is confirmed by reading only, and no fix
was tried.

**The way around.** Name the survivor that holds most, or give the proof of each with `--seen`.
