# A trial of installing, the authority's key and the desk

A model that had read only the manual used `69fe53b3` on real processes, as an IT lead and a dispatcher would. That took 20 minutes, on four cores.

Ten hubs ran in network namespaces, seven of them behind NAT. Each was installed with `--root`, and started as the service's user with the service's command. systemd itself started none.
Chromium drove the desk at widths of 320, 360 and 1,280.

## What held

| Tried | Result |
|---|---|
| 112 invitations: used twice, at once, too late, left over, revoked, cut short, mistyped, and `join` killed | Only the first device got in. The others kept their records, which `export` and `carry` saved. No sealed value was on a disk in the clear |
| A passphrase, at a terminal and from files. `rotate` killed at eleven moments | No half-made folder |
| A rotation, a lost folder, a recovery with a hub down, and a revocation | All 176 keys read as before, at the hub that had been down. An old decision verified, and the JavaScript checker passed its proof |
| A thief who enrolled a unit and revoked another, and a forced recovery | His report stopped counting, and what was saved meanwhile stayed |
| A hub installed again from its `hubkey` on an empty disk | Its peers told it that it was lost, and it counted only once it had recovered |
| All public hubs killed, and then all ten | Nothing was called saved meanwhile, and all was saved afterwards |
| The desk: a double click, a reload, the unit killed in an override, markup in refs and values | No stock was taken twice, and text stayed text |

## What did not

| Harm | Find |
|---|---|
| Leak | [A replaced key opened a record that was written after the recovery](bugs/replaced-key-opens-queued-record.md) |
| Wrong answer | [`revoke --unused` cut off a saved closure](bugs/unused-revocation-cuts-off-late-device.md) |
| Wrong answer | [The desk never asked its site's hub](bugs/desk-never-asks-its-sites-hub.md), and [an override passed a mirrored closure](bugs/override-passes-mirrored-closure.md) |
| Wrong answer | [A recovery listed only twenty changes](bugs/recovery-lists-only-twenty-changes.md) |
| Stop | [A rotation silenced mirrors](bugs/rotation-silences-mirrors.md), and [did not say which tokens it ended](bugs/rotation-hides-the-tokens-it-ends.md) |
| Stop | [A service could not read its token](bugs/service-cannot-read-its-token.md), and [a scanned invitation was refused](bugs/invitation-with-byte-order-mark.md) |
| Misleading | [Answers awaited a dropped unit](bugs/dropped-unit-is-awaited-for-ever.md), and [the desk found no decision for a used ref](bugs/desk-finds-no-decision-for-a-used-ref.md) |

The first three lay where two features met: rotation and late sealing, invitations and an offline authority, and NAT and cluster tokens.

The same cluster was then upgraded with `install`, and the leak, the site's hub, the mirrored closure and the rotation were tried again. All were right.

## Left at first

| Find | Since |
|---|---|
| [A recovery from an old file undid a revocation](bugs/recovery-undoes-unseen-revocation.md) | Fixed |
| [A mirror warned of old revocations](bugs/mirror-warns-of-old-revocations.md) | Fixed |
| [`status` listed a settled fork](bugs/status-lists-settled-fork.md) | Fixed |
| [A second `--cancel` in another spelling denies the take](bugs/second-cancel-denies-the-take.md) | Open |

## A second trial

Another model that had read only the guide used `7571281e` for 30 minutes, as an ordinary user. It went from a fresh clone through the demo, and then used the release archive for five hubs and a site behind a link that it cut.
The services passed `systemd-analyze verify`, and systemd again started none.

The depot's stock matched a tally by hand after twenty decisions, two cancellations, four kills of the desk's unit and a restore. Two clerks' ledgers of up to 9,500 rows, as CSV and `.xlsx`, were always right, refused or in doubt.
Damaged, old and read-only pouches lost nothing.

| Harm | Find |
|---|---|
| Loss | [A slip of `-o` destroyed a key](bugs/output-overwrites-a-key.md) |
| Wrong answer | [An override passed a closure in a mirror whose token had ended](bugs/override-ignores-mirror-with-ended-token.md) |
| Stop | [A passphrase locked a unit's key](bugs/passphrase-locks-invited-unit.md), and [`install` kept options that cannot work](bugs/service-keeps-options-that-cannot-work.md) |

These were left, and the guide now tells of the first three:

- With frozen hubs, an override at the desk took 51 s to preview and 43 s to record. With no route to them, each took 8 s. [It is open](bugs/override-waits-a-minute-for-frozen-hubs.md).
- A desk with no link does not find its own unit's queued decisions, unless its mirror keeps the kind `decision`. [It does now](bugs/desk-misses-its-own-unsaved-records.md).
- A pouch does not tell a restored unit that its log is behind, so the unit forks. Nothing was lost.
- `roster revoke --hub` often warns that a cut-off is "not shown to be saved" on a sound cluster, since a proof has fewer witnesses than saving needs.
- An audit lists as "missed" the reports that an override saw in its mirror.
