# Knowing what has left a unit

A unit [replaces queued records](protecting-late.md) once it hears that their kind is protected. If it replaces one that a hub has, its log forks. If it spares one that no hub has, that leaks. Four scripts showed that 0.5.0 erred both ways.

Of a record that was sent and not answered, no unit can know. Such a record is replaced, since a fork can be resolved and a leak cannot. The work was to make every other case certain.

## Records on a link

| Option | Why not, or why |
|---|---|
| Reset the open links when the queue is rewritten | Too late. The unit has usually closed the dead link already, or was killed, and the system goes on sending |
| **Reset every link when it closes** | Chosen, with a linger of zero from the start. It is all that helps if the hub has not heard of the protection. But it does not reach a modem's queue or a paused hub's buffer. Nor does it help if the old link comes back first, and delivers before the unit has any news |
| A hub closes all its units' links when a protection changes | A whole cluster would dial again, and each answer that was cut off could fork a log |
| A hub refuses every plain record of a protected kind | A record that a pouch or another hub has taken must stay as it is, and would stop its log for good |
| **A hub refuses it only on a link that was greeted before the change** | Chosen too. A hub sends its roster before its welcome, so all that comes on a later link is plain on purpose. It needs no new message, and covers units of 0.5.0 |

A record that is sealed to the new key shows that its unit knew, so most units keep their links. A hub cannot tell that of a decision, and sends its unit round once.
The refusal waits for the answers to what the hub has already written. At first it did not, and [that forked logs](bugs/sealing-under-load-forks-unit.md).

## Records that a hub has accepted

| Option | Why not, or why |
|---|---|
| Note each acceptance before anything else | Two more syncs for each batch, on the path of every save |
| Only for protected kinds | The kind that matters is the one that is not protected yet |
| A third watermark in the outbox's frames | It is free only while more records follow, and changes a stored format |
| Write the note in place, with no sync | It survives a kill and not a power cut, and a torn note would lose what a pouch had taken |
| **Note it when someone is about to be told, or after 2 s** | Chosen. A record that is saved by then costs no note |

None but the last was built, and none was timed. `status` and the answers to appends call a record accepted only once it is noted. A program's listener still hears at once, since it must not wait for a disk.
The same timer syncs the mark of what is saved, which a quiet unit used to leave to the system.

## Records on a stick

The note has to come before a courier can deliver the parcel, and after the stick has shown that it can hold it. So it lies between the sync of a draft and its renaming. Lowering the note after a failure was the other way, but a power cut would have left it high.
If the stick is pulled between the note and the renaming, that one parcel's records stay plain without having left.

## Other suspicions

| Suspicion | Found |
|---|---|
| A reader who is dropped in an outage opens the original | True, by the same cause. The test has such rounds |
| A link on UDP delivers late too | The unit repeats those packets itself, so they end with the link. What a network still holds meets the hub's rule |
| An old unit writes a newly sealed kind in the clear | A unit of 0.5.0 sealed it, at hubs of this release with level 0.5.1 on. A unit that reaches only a hub which cannot read the roster is like one at a cut-off hub, and was not tried |
| A decision keeps true ids | [True](bugs/decision-keeps-root-of-unsent-log.md) |

## The test

`LeavingModelTest` runs real hubs, and a network that keeps a link's frames and delivers them after its close. The simulator has no encryption, so it could not show a leak. With the hub's rule taken out, the test fails.
