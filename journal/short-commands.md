# The start and the end of a short command

**Problem.** `query` should take 0.3 s and `decide` 0.6. They took 0.44 and 1.19 s. An empty JVM with the commands' archive took 0.20 s of that.

## Each command that wrote slept for 300 ms at its end

A profile of `decide` accounted for only half of its time. A log of initialized classes ended at 0.73 s of 1.06, and `strace` showed nothing after the last line was printed.
As it exits, HotSpot waits up to 300 ms for any Java thread that is in native code. Once a virtual thread has used a socket, the JDK has a thread that sits in `epoll_wait` for good.

| Option | Verdict |
|---|---|
| `Runtime.halt` | Not tried. By HotSpot's source it has the same wait |
| Platform threads for a command's unit | Not built. Five classes would need a choice of threads, and any later use of a virtual one would bring the wait back unseen |
| **Call `_exit`, if that thread exists** | Chosen: `Jvm.endIfExitWouldWait`. A command has closed its files by then. Services, and JVMs with options of the user's, exit as before |

## What each change gives

Medians of 9 or 11 runs in turn, on four cores of a busy AMD EPYC. Compare only within a row.

| Change | Without | With |
|---|---|---|
| An archive with no hub in it: an empty JVM, with one recorded from `decide` alone | 0.20 s | 0.12 |
| Native accessors for reflection: `query` | 0.50 | 0.43 |
| The new archive, those accessors and `BigDecimal` on another thread: `query` | 0.44 | 0.35 |
| The same, and no wait at the end: `decide` | 1.19 | 0.76 |
| Only the quick compiler: `decide`. `status` and `kinds` have it too | 0.76 | 0.62 |
| **Not kept:** no replay of the archive's profiles: `query`; `decide` | 0.35; 0.76 | 0.33; 0.73 |
| **Not kept:** the archive at a fixed address; G1: `query` | 0.50 | 0.55; 0.52 |

The JVM links every class in its archive before `main`, and the commands' archive had a whole hub in it, since the rehearsal ran hubs and commands in one JVM. The commands now have a JVM of their own there. The archive went from 91 to 68 MB.
The profiles stay, since an import should gain by them. A JVM's first reflective call to a constructor with 22 arguments generated a dozen classes.

An hour later, with the machine busier, the first build against the last: `query` 0.67 and 0.57 s, `decide` 1.62 and 1.07, `append` 1.49 and 1.10, and one key from an export of a million records 3.4 and 2.6.

## What is left

picocli is nearly half of `query`'s own time, much of it in making a proxy class for each annotation. The first `equals` of a record, the first pattern switch and the first native call each generate classes too, and JDK 25 archives none of those.
One key from an export is 1.3 s of hashing and decoding on other threads, 1.1 s of the main one, and 2 s of compilers.
