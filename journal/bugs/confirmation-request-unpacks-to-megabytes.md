# A few bytes that ask for a confirmation unpack to megabytes

Status: fixed before it was released

**Found by** reading the decoder, after `FloodedHubsTest` lost a hub. I took this for the cause, and was wrong: the test failed again with the fix, and that was a signature check on a very long message. No run has shown this one to end a hub.

**Cause.** A request's sizes were unpacked as the frame was decoded, before the sender's share was looked at. A run of zeros takes a few bytes for 262,144 logs, and came to 3 MB. Queues are bounded by the bytes of frames.

**Fix.** The sizes and the queries stay packed, as an inventory's growth does. Their counts are charged to the sender's share and to its 8 MiB.

**Test.** `WireTest.aFewBytesThatAskForAConfirmationOfManyLogsTakeLittleMemoryToDecode`.
