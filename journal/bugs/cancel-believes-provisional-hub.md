# `--cancel` took a provisional read for the whole truth

**Found by** a tester's script, `cancel-believes-provisional-hub`. Release 0.4.0 has it.

**How it showed.** At a hub that was cut off, it said that a ref with a saved take had taken no stock, and exited with 2.

**Cause.** `Cancellation.atHub` never looked at the label.

**Fix.** If a provisional read lacks the take, the command fails and says why. A take that it does show can still be cancelled.

**Test.** `CancellationTest.aProvisionalHubDoesNotShowThatARefTookNothing`.

**Cost.** None.
