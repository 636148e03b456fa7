# A second `submit` cut off a late device in silence

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** Unused invitations were revoked at a hub that had just lost its link. A device had saved a closure elsewhere. The second `submit` said "Saved", and the closure was gone.

**Cause.** A provisional proof was taken to show that the unit had no records. The second `submit` looked only at the part of the roster that the hub lacked, which was nothing.

**Fix.** Before it publishes, `submit` needs a complete proof. Afterwards it looks at every unit that the roster has revoked as unused, each time, until the authority has answered for it. The usual step [no longer revokes at all](leftover-invitations-silence-a-device.md).

**Cost.** Once such units exist, each `submit` asks for one fresh proof more, which takes 5 s at a provisional hub.

**Test.** `GuardedStepsTest.noStepCutsOffRecordsThatItsHubHasMissed`, and `InvitationsTest.aSecondSubmitNamesADeviceThatCameAtAHubWhichHeardLate`.
