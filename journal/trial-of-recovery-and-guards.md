# A trial of the fixes to recovery, guards and installing

A reviewer who had not written them read the changes, and tried them for 25 minutes on real processes. The machine was very busy, so the stories were few, and none ran under load.

## Found, and fixed

- A revocation still waited behind a change of hubs in three ways: [signed before it](bugs/later-change-of-hubs-blocks-revocation.md), [behind two](bugs/second-change-of-hubs-blocks-revocation.md), and [in a file that was written again](bugs/rewritten-change-loses-its-interim-branch.md).
- [A renamed unit lost its district's hub](bugs/renamed-unit-loses-its-district-hub.md).

## Held, in one run each

No story lost a saved record or forked the roster.

| Story | Outcome |
|---|---|
| An interim branch, and then the whole roster, with a hub emptied in between | Saving went on, a mirror was renewed, and a chain of exports across the two verified |
| An interim branch, a rotation on it, and then a forced change | Each was saved, and the stolen unit stayed out |
| `ingest` of a file with two branches, and of a unit's export with the whole roster, while hubs were down | Both were refused, and saving went on |
| A thief retires every hub by force | The recovery kept all records |
| `install` twice under `--root`, with the operator's files in `/opt/muster`, its `lib` and its `docs` | All stayed, and another hub's key was refused |

## Leads

- After that thief's change, the recovery needed `--undo-unseen` although all three hubs ran, since the retired hub counted only itself. So a thief can make the owner waive that guard.
- With too few hubs in reach, the same refusal counted one hub's roster where three hubs were linked.
- Only read: invitations after a restore, erasing, hubs behind NAT, and the seals that a recovery keeps.
- Not tried: a hub that returns with a change of hubs after an interim branch was published, and a pin of an interim roster.

## The existing tests that those fixes changed

| Test | As strict? |
|---|---|
| `FormerHubsTest.norAtOneThatCannotListSomeUnitsSinceItsRosterHasRotted` | Yes. Putting the old file back restores the state that it tested, and its assertions are the same |
| `BackupTest.aProofDoesNotSpeakForAHubThatHasLostItsDiskSince` | Yes, likewise. It does not cover a lost hub whose file is current |
| `InvitationsTest.leftoversAreRevokedAndAnOfflineDeviceCarriesOn` | Yes. The same assertions are made of the second command, and a new test covers the first |
| `InvitationsTest.aDeviceThatComesWhileThatChangeTravelsLosesNothingInSilence` | Yes. The device still comes between the signing and the submit |
| `launch/field-trial` | Yes by reading, with one more check. It was not run |
| `ApiProxy` | Yes. It passes on a GET as before |
| `ForkResolutionTest`, `SimAuthority` | Yes. The same branches are abandoned, but for ends that were abandoned already |
