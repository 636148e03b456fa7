# A unit with a long log cannot be revoked offline

Status: fixed

**Found by** the script `long-log-cannot-be-revoked-offline`, and by a lead that `revoke --hub` took 172 s for 4 million records.

**How it showed.** `revoke --seen` wanted the unit's log from position 0 in one proof file, and `query -o` stops at 64 MiB. With a hub, the command read from the cut-off to the end twice, and then the whole log.

**Cause.** The cut-off needs one record. The rest was read for the preview, only to name the unit's last word on each `set` key.

**Fix.** A listing may start and end anywhere around the cut-off, and `query --unit` has `--to`, since the part that a thief wrote can be past 64 MiB too. The preview reads at most 50,000 records that change
and 5,000 before them. It counts the rest from the frontier, and says that it left them out. A listing that was cut short used to give a preview that was too small, in silence.

**Tests.** `SigningTest.aRevocationNeedsOnlyTheRecordsAroundItsCutOff` and `aRevocationAsksAHubForNoRecordFarBeforeItsCutOff`, which fail without the fix.
