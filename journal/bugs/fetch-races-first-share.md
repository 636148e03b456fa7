# A fetch gave a protected photo's ciphertext

**Found by** a reading of `HubClient.fetch`. A tester's script, `hiccup-makes-fetch-give-ciphertext`, then showed it with links that stall for five seconds.

**How it showed.** `fetch` exited with 0, "with the right hash", and the file was the ciphertext. Release 0.4.0 does the same.

**Cause.** The client learns from an attachment's status whether it is encrypted. A status that found no share names no record, and that passed for a plain file.

**Fix.** After such a status, the client asks the hub to open the file. Only a plain file then has the hash that was asked for. Any other gives an error that says to try again.
Asking for the status twice was rejected, since links can stall twice.

**Test.** `HubClientTest.aFileThatItsStatusDidNotFindIsNeverGivenAsCiphertext`.

**Cost.** None.
