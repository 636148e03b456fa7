# A hub whose clocks stood still calls an old copy `complete`

Status: fixed where any clock ran on. Proved impossible where none did.

**Found by** a script that stops a hub for 40 s, and takes that time off its monotonic and wall clocks.

**How it showed.** The hub resumed with no link, and for 30 s said that a closed road was open, `complete`. Its evidence is aged by those two clocks.

**What was tried.**

| Source | Result |
|---|---|
| The hardware clock, `/sys/class/rtc/rtc0/since_epoch` | Built. An emulated one that follows the host's clock runs on through a pause. The machine that ran the tests has none, so it was tested only as a file |
| The time since boot, `/proc/uptime` | Built. It runs through a suspend, whatever the wall clock is set to. It is what the script's hub now notices, since the script leaves the kernel's clocks alone. A real pause of a virtual machine may stop it too |
| The reader's clock | Built into `HubClient`. If the hub's signed time is over 10 s behind, it reads again with `fresh`, which needs no clock. It then remembers that lag. So a wrong clock on either side costs one wait, and no promise rests on it |
| The reader's clock, sent to the hub for all readers' sake | One reader with a wrong clock would make everyone's reads `provisional` |
| Confirmations | A confirmed `query -o` needs a peer, so a hub with no link gets none, and it exits with 3. A peer signs any frontier that it holds, though, and does not judge its age |
| Calling a read `provisional` as soon as the links fall silent | It shortens the 30 s and does not close them, and gives up `max_age` for every cut |

`PauseWatch` looks when a read is labelled, since a timer would leave a gap just after the resume. It adds the missed time to the age of older evidence only.
Moving the hub's monotonic clock would have been simpler, but packets carry the transport's own reading of that clock, and the two must agree.

**Why the rest cannot be fixed.** Let every clock stand still, and let the reader bring none. Take a second history, in which the hub was never paused, and only lost its links at that
instant. It has the same memory, clocks and messages in both, so it gives the same answer. In the second it is `complete` by promise 5, and rightly. Only a read that waits for other hubs can tell them apart, which is `--fresh`.

**Tests.** `PauseWatchTest`, `SharingProofsTest.soDoesAPauseThatOnlyTheHardwareClockSaw` and `ReadersClockTest`.
