# The speed of a `set` import

A million rows (60 MB) out of time order took 23 s with `--op set --time`, against a target of 20 s.
About half of that is until they are queued, and the rest is sending them to five hubs, which cannot
start sooner because a bad row must refuse the whole file.

A profile of the first half showed two sorts (18% of the main thread), reading the rows back in order of
time (15%), and rendering each row as JSON twice (14%). All runs were on a shared 32-core machine at a
load of 23 to 46, with no start-up archives, so they are noisy.

| Version | Until queued | Its CPU in user mode | Until saved |
|---|---|---|---|
| At first | 12.9, 11.1, 11.4 s | 14.3, 13.1, 12.6 s | 22.6, 23.5, 27.1 s |
| Each row rendered once; keys sorted only among rows of one time (kept) | 12.9, 11.1, 9.3 s | 13.0, 12.1, 10.6 s | 23.8, 21.6, 22.7, 21.3, 25.3 s |
| That, with rows mapped ahead on other cores and a parallel sort | 10.3, 12.2 s | 30.7, 39.6 s | 31.7, 19.5 s |

The kept change saves a tenth of the CPU, less than the profile promised, and its gain in time is within
the noise. The parallel version tripled the CPU for no clear gain, and was dropped; the cause was not
looked for. That left a median of 44,000 rows a second.

## A second look

A new file of the same size had times with no zone, as spreadsheets write them. Those missed the fast
path, and the JDK's formatter took 21% of the main thread. Reading rows back took 16%, most of it one
system call for each. So the fast path now takes times with no zone and bare dates, and the spool is mapped.
We had shied from mapping because resident memory then follows the file: the peak is 434 MiB, where it was
276 with the earlier file. The system can take those pages back.

| Version, on 8 shared cores at raised priority | Until saved | CPU in user mode |
|---|---|---|
| Before, no start-up archive | 26.4, 31.7 s | 22.5, 26.3 s |
| After, no start-up archive, run in turn with those | 15.8, 23.3, 18.5 s | 16.2, 24.2, 17.8 s |
| After, half an hour of other changes later, with the archive | 15.5, 18.4, 16.6 s | 16.0, 18.5, 16.3 s |

The load average was 37 to 89. The hubs also got faster between "before" and "after", and we did not
separate the two. Five of the six runs meet the target of 20 s.

## What the later checks cost

With [the checks for totals and look-alike keys](doubts.md), a million rows to add take 15.5 to 16.3 s of CPU until they are queued, against 11.0 to 12.0 s before
(run side by side, on a busy machine). A profile gives 17% to the search for totals, 9% to look-alike keys and 6% to telling imported ids from others.
Remembering which keys are labels gained nothing in one run, and was dropped. The time until they are saved has not been measured again.
