# What `flush` waits for

Five scripts showed `flush` exiting with 0 on silence, on a stale hub's word, or on a size that belonged to
another branch. The runbooks for restores and forced changes rest on that code.

A unit is now **settled** once two things have come after `flush` began:

- Receipts that save its own head. The unit checks them by root, so they show that today's hubs hold every
  earlier record too. A hub that lacks the head asks for the records.
- A finding: a hub's answer to an inquiry, sent only once that hub is current as of the inquiry, with the seals
  of any branch that goes on from the unit's log. If there is one, the unit moves up and asks again.

Three other ways were weighed, and none was built or measured:

- A flag in the welcome, "I am complete". That may be 30 s old, and a record that was saved elsewhere in those
  seconds would be missed.
- Welcomes from `R` hubs. It would dial most of the cluster for each `flush`, and fail where a unit reaches only
  one hub.
- A proof, checked by the unit. That is the only way that a lying hub cannot fool. But it is a read, for which a
  unit has no token. A false finding can only fork the log, which loses nothing.

A hub that gives no finding within 6 s is left for the next. At first each miss doubled that time for all hubs,
and in a test with five hubs the unit never reached the one that was current within a minute. The time now
doubles for each hub apart.

An append still does not wait for a finding. A unit must be able to write with no current hub.
