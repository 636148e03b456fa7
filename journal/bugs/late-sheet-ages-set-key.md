# A late report that agrees with a fresh one makes the key old

Status: open

**Found by** an independent test of clients, at d230d364.

**How it shows.** A unit reports a road open, and then imports a survey of the day before that says so too. `@age<=6h` is a no-go.
