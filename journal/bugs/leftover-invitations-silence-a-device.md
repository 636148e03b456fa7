# Revoking leftover invitations hid a device that had no link yet

Status: fixed

**Found by** a review of 0.5.0, on real processes.

**How it showed.** The guide's `roster revoke --unused` also revoked a device that had been handed out. Its closure stayed queued, and no answer named the unit as silent.

**Cause.** No hub can tell such a device from a spare invitation, and "not seen" was taken for "not there".

**Fix.** The command first only withdraws the invitations. Hubs refuse their devices, but the units stay on the roll as silent, and `ingest` lets one in. A device that has come meanwhile goes on. Given again, the command revokes them, and the first run says what that gives up. [Expiry alone](unused-revocation-cuts-off-late-device.md) had been rejected since the units would be silent for ever, which the second step answers.

**Cost.** A script that wants them revoked must run the command twice.

**Test.** `InvitationsTest.aDeviceWithNoLinkIsStillNamedAsSilentOnceLeftoversAreWithdrawn`.
