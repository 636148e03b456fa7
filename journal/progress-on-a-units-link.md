# Progress and memory on a unit's link

## The problem

A unit judged its hub by whole messages. Anything that took the link longer than a timeout was begun again at
another hub: a photo, a fill, a roster, and at 9.6 kbit/s an ordinary batch. One allowance, for a large record
at 128 kbit/s and doubled for each miss, covered only the first of these. The hub, for its part, bounded memory
only for each connection.

## Progress

The transport knows what is moving, so `ProgressWatch` passes that on, at most ten times a second. It replaces
the allowance. Three limits keep a lying or stuck hub from using it to hold a unit:

- Bytes earn time only up to about the size of the oldest unanswered batch, and only at 250 a second or more.
- A transfer may pause for as long as it has run, up to 20 s. A fixed pause of some seconds was considered and
  not built, since it would slow every failover on a fast link by that much.
- Arriving bytes count only behind a roster head that the authority signed and the unit lacks.

The first guess was that progress alone would mend the thinnest link. It did not: see
`bugs/thin-unit-drowns-in-dials.md`.

## Memory

Three ways were weighed, and only the last was built.

- Dropping packets while the hub is full can leave all of its memory in half-received messages, none of which
  can finish.
- Asking only for records larger than the credit fails for a unit with several photos. Its credit follows its
  rate, so one photo earns it credit for the next, and a credit that shrinks cannot recall what has left.
- A reservation is counted by both ends as batches use it, and lapses when no records wait behind.

## What was checked

The new tests use new events and classes, so they cannot be run on the old code. They were run with the fixes
switched off together instead: progress, the mark of a reached hub, reservations, windowed and cancelled fills,
the sweep of silent hubs, draining, the shared fold, the joiner's ping and the abandoned roster. The tests that
the bug files name for those then failed. `UnitMemoryTest`, and the tests that only bound a liar, were not seen
to fail.

An earlier version missed `LatencyGateTest` on `sole-holder`, with a p99 of 489 ms against 455. It passed after
the changes to dialling, which were not aimed at it. Over seeds 10 to 30 the median p99 is 417 ms, against 430
at f41f734. One of those seeds gave 2,684 ms, where the worst at f41f734 was 859, and that is not explained. The
cost on `one-machine-peak.json` was not measured. The fault simulator passed seeds 7001 to 7100, but it reports
no progress to its units.
