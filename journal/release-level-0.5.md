# Level 0.5, and links with 0.4.1 only

**Problem.** New flow control changes what hubs say to each other, and 0.4.1 must be upgraded one hub at a time. Units take far longer to
upgrade than hubs, so those of 0.4.1 must keep working after the level is on, and in a cluster that 0.5 has founded.
Meanwhile the code had cases for 0.3 and 0.4.0 in some forty files, and CI built four old releases to test them.

## How a roster says 0.5

0.4.1 passes over a roster record that it cannot apply. It reads a genesis as level 0.4 only if the value is exactly `0.4`, and as 0.3 otherwise.
At 0.3 it also passes over every grant and every protected kind. So the obvious encoding is a leak.

| Option | Verdict |
|---|---|
| The genesis has the value `0.5` | Rejected on reading 0.4.1's code. Its units would take the cluster for 0.3, and know of no sealed kind |
| A set-release record after each new genesis | Right, but every new roster is a record longer |
| **The value stays `0.4`, and the genesis record's key is `0.5`** | Chosen. No release read that key |

For the same reason a set-release record is now valid only if it raises the level by one step. From 0.3, `roster set --release 0.5` signs two records, and so does
`resolve-fork`. No stored roster changes its meaning, since the only earlier step was from 0.3 to 0.4.

`level.test.mjs` has units, readers and checkers of 0.4.1 work in a new cluster with a sealed kind and a grant.

## Who is linked

| Peer | Before the level | After it |
|---|---|---|
| A hub of 0.4.1 | Linked, and sent no message with a tag from 84 to 109 | Told to upgrade, and its inventories are not echoed |
| A unit of 0.4.1 | Served | Served |
| Any hub or unit before 0.4.1 | Told to upgrade | Told to upgrade |

0.4.0 has the same ALPN names as 0.4.1, so it is told apart by the version in its certificate. Merely deleting its special cases would have left it linked, and a unit of 0.4.0 says `saved`
of a record that hubs deny.

Bit 34 of an inventory's counter marks this release, as [bit 35](rolling-upgrade.md) marks 0.4. Level 0.5 has no roster type that bears on answers yet, so nothing rests on that fence so far.
It lets `status` say what a hub runs that is reached only through others. An inventory with neither bit is never echoed at any level, since a hub of 0.3 would ignore grants.

## What went

`OldHubFence` made the authority wait for `max_age` before its first grant, in case a hub of 0.3 could still prove. Hubs of 0.5 never echo such a hub, so its evidence ages from the day
on which they are installed, and not from the level. What is left is a hub of 0.3 that still runs, is given the new roster by hand or by a liar, and is read within `max_age` of the
upgrade of the others. The changelog's step for such a cluster is to stop every old hub first.

## A surprise

A new genesis gives the simulator's clusters another id. With no other change, `DamagedLinksTest.theLargestRecordCrossesThinLinks` then took 67 s at the median for thin downlinks,
against its limit of 60. So that test had passed by luck, and the cause is [the stall behind thin downlinks](bugs/thin-peer-downlinks-stop-saving.md). The test was left as it is.
