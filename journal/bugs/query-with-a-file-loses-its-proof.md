# A hub drops a proof before its reader can fetch it

Status: fixed

**Found by** the run of `two-provinces.json` on sixty machines, and a tester's script, `query-with-a-file-loses-its-proof`.

**How it showed.** With 15,000 units and many fresh reads, `query -o` behind a satellite link wrote no file. On sixty machines a tenth of all reads failed with 410.

**Cause.** A hub kept 24 MiB of cited proofs, and built new ones as fast as fresh reads asked. So a proof could be gone within one round trip.

**Fix.** Proofs that readers share get 64 MiB, and a fresh read waits if they have lately added over 8 MB a second. So each stays for about five seconds at least. Those that are built for one reader, with a nonce or to be confirmed, have 24 MiB of their own, and no stream of shared ones pushes them out. Pacing those too would have capped the rate of decisions.

**Cost.** Up to 64 MiB more heap. Under constant fresh reads, by the rate, one waits up to 60 ms longer with 15,000 silent units, and 0.6 s with proofs that each add 4.5 MB.

**Test.** `BuildPaceTest.theSharedProofsOfAnyFiveSecondsFitTheRoomForCitedOnes`. The run on sixty machines was not repeated.
