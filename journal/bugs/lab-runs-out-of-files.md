# The lab runs out of open files at 4,000 units

Status: fixed

Found by running a scenario with 4,000 units in one process, under a limit of 20,000 open files.

**How it showed.** The run ended with "Too many open files", or with "Mount point not found", which is probably the JDK failing to open the list of mounts.

**Cause.** Each unit held a lock, its outbox's files and two sockets for each link.

**Fix.** Above 2,000 units a machine plays [lean ones](../lean-units.md), which hold one file for each link. A dial beyond four fifths of the limit waits, and the report counts it.
`crowd-small.json`, with 12,000 units, has run under that limit.
