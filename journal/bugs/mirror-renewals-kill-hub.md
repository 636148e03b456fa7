# Mirrors that renew together kill their hub

Status: fixed

**Found by** a tester's script, `mirror-renewals-kill-hub`.

**How it showed.** 120 units renewed mirrors of 16 MB at once, and the hub ran out of heap. Large short proofs did the same.

**Cause.** Each read kept its answers while it waited for other hubs' signatures, and nothing counted them.

**Fix.** Answers are charged to the request's lease as they are made. [The design](../room-for-answers.md) has the options.

**Cost.** A few large mirrors are made at a time. The others wait, and get a 503 after 20 s.

**Test.** `StalledReadsTest` stalls mirrors, short proofs and lists once they have their answers. It counts what they hold, and then has all of them served.
