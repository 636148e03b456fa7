# A trial of the operator's tools before 0.5.1

A review read 5f9314dd, aa16aca1, c943f583, 4c03489f, 916b0a4b and 6157379b, and played the guide's runbooks on the programs of 079d303f, beside those of 0.5.0. That took 40 minutes on four cores of a busy machine. None of the five finds lies in those six changes.

| Harm | Find | In 0.5.0 |
|---|---|---|
| Loss and leak | After a restore with a recovery, `join` wipes the last copy of a seal. If an order to erase was missed instead, hubs refuse the unit's log | The seal, yes |
| Leak | A late seal leaves in the clear an override that quotes the sealed report | Its overrides quote the value |
| Leak | A recovery drops a seal that only a cut-off hub and its unit had | Yes |
| Leak | A queued record that is too large to encrypt is sent in the clear | Not run |
| Loss | `erase HUB -o` overwrites a backup or a key | Yes |

Each has a script, whose control is right.

## Runbooks under load

Three runs drew 73 steps at random on five hubs, while two invited units wrote a plain, a sealed and an erasable kind and a sum, and a third sent photos. The steps were replacing, emptying and restoring a hub, backing up and restoring a unit, chained exports, erasing, new keys for a kind, rotations, recoveries, and twice the loss of every hub. The first run began on 0.5.0 and followed the changelog's steps. In the third, a hub was paused for up to 3 s every few seconds, and an `ingest` was sent a kill.

A checker compared each acknowledged record, the sum and each photo with a hub's answers, and with the chain of exports. Of about 44,000 records none was lost or wrong, no erased one opened, and no sealed value lay in the clear at a hub, a unit or in an export.

## What held, in one run each

| Tried | Result |
|---|---|
| Eleven invited devices after the loss of every hub, ten with records that only a proof expected: one record, 3,000, one of 1 MB, an erased one, a backlog to seal, a unit of 0.5.0 | All were let in, and the hubs became complete with all 3,016 records |
| Six decisions that 0.5.0 queued, two of them with later records, sealed late or carried to a new key | `audit` passed all, and so did `verify` of both releases |
| Twelve queued decisions of both releases on keys with no saved report, sealed late | No hidden value reached the hubs that were searched |
| Sixteen decisions on clear fields, ages and takes of protected kinds, with contests and doubts | No hidden value reached any disk |
| An interim roster with a seal, an order and a pin, followed by the whole roster, or by the loss of every hub | Proofs, the chain of exports and the audit passed. The stolen unit was refused, in the case where it could reach a hub |
| An interim roster at hubs of 0.5.0, behind level 0.5.1 | The revocation and the seal took effect, and the upgrade went on. 0.5.0's own `submit` calls that file an export |
| A new hub that starts while its change waits behind an interim roster | Saving went on |
| 848 samples of saved photos during a restart of all hubs, a wipe, two replacements of all hubs and a new budget | None was `unsaved`. Four were `at_risk`, during a hand-over |
| Replacing all hubs at once, twice, with a device that had joined and never written | The new hubs knew it, also after its invitation had expired |
| A retired hub that stays up | It got the roster and an order, and no later record or photo |
| A queued plain record whose key was erased before it arrived | It arrived erased, with no plain copy at the hub or the unit |
| This build on the folders of 0.1 and of 0.4.1 | Old proofs, decisions, ids and exports held, and a queued record was sealed |
| `roster passphrase` sent a kill at eight moments, and an upgrade by `install --root` at seven, of which three came too late | The key always opened, and the program always ran. The next `install` finished |
| The steps that close an operation down | Both checks passed |

## Seen, with no script

- After a recovery undid a change that only a cut-off hub had, a follower's cursor from there was `provisional` at both hubs that were asked. The message says to read again without the cursor.
- With one bit flipped in an export's list of devices, `verify` and `ingest` exit with 0 and say nothing. The next export to that name keeps the bad claim.
- `submit` says "Any retired hubs may be stopped" after a change of the budget alone.

## Leads that were not tried

- `DeviceTrial.ask` picks one expected branch by its size. A device on the other branch of a forked log should fail its trial every time.
- After a restore from an export of 0.5.0, a true device that was itself restored to an empty log should be refused as a second one.
- A second seal, after a reader is dropped, is also skipped if the record would grow too large.
- A saved photo may be listed as `unsaved` if one holder is down and the other has lost only its shares.
- `ingest` exits with 0 at a cut-off hub, though the records are not saved.
- Decisions in parts, the limit of 6157379b, and 4c03489f were only read. No service ran under systemd, and no FAT stick was at hand.
