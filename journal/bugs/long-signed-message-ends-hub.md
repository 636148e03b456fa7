# A signed message of over 1 MiB ends the hub that checks it

Status: fixed

**Found by** `FloodedHubsTest`, which failed in four runs of about ten once new message types had shifted its draws. The code is the same in 0.3.

**How it showed.** A lying peer sent a greeting whose standing took 3.2 MB, and the hub stopped with "Invalid capacity. Limit: 1048576".

**Cause.** The native library refuses to sign or check more than 1 MiB, by an unchecked exception. The portable one has no such limit. So one liar could stop
every hub, and a large honest standing or a made-up proof would have stopped a hub or a checker too.

**A wrong guess.** The first two failures left no log, and were put down to the memory that a request for a confirmation unpacks to. That was a real cost, and
was mended, but the test failed again. It now keeps the hubs' logs when it fails.

**Fix.** The native engine hands longer messages to the portable one. A limit on greetings would have left every other signed thing to chance, and two checkers
must accept the same signatures.

**Test.** `Ed25519Test.aMessageOfAnySizeIsSignedAndChecked`, seen to fail without the fix.
