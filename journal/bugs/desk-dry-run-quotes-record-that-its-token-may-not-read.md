# A dry run quoted a record that the desk's token may not read

Status: fixed

**Found by** the script `desk-dry-run-quotes-record-that-its-token-may-not-read`.

**How it showed.** A desk's token could read only roads and stock. A dry run of an override on a casualty's key gave the name from the unit's own encrypted report.

**Cause.** The refusal quoted the unit's own report. Even with no quote, the verdict would have confirmed a guess.

**Fix.** A refusal that does not rest on the hub's answer names the report's unit and time, and no value. If the token may not read the kind, any record on the key needs `--despite`, whatever it says.

**Cost.** The dispatcher must look the value up. The verdict still shows that the unit has seen some record on the key. A hub's own token states no kinds, so while that hub is silent every protected kind is treated so. For a plain kind the verdict [could still confirm a guess](dry-run-confirms-guess-while-hub-is-silent.md).

**Test.** `OverrideTest.aKindThatMayNotBeReadGivesNoGuessAway`, and `DeskTokensTest`.
