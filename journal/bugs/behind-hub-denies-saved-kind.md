# A hub that was behind said that a saved kind does not exist

**Found by** a tester's script, `behind-hub-denies-saved-kind`.

**How it showed.** A count at a cut-off hub got "No record here has the kind", with no label, and a reader with a cluster token did not move.

**Cause.** Unknown names were refused before the read was labelled, and a reader takes a 400 for what every hub would say.

**Fix.** A provisional read is answered, with the message as its warning, so the reader looks for a complete hub. Such an answer is not cached, since the same frontier may later be complete. A filtered feed is not refused at a provisional hub either. A 503 would also have moved the reader, but a cut-off hub promises provisional answers.

**Test.** `MovingReadersTest.aHubThatIsBehindCallsAKindThatItLacksProvisionalAndNotMisspelt`.

**Cost.** A true misspelling at a provisional hub exits with 3, not 2, and a feed that starts there is not told of it.
