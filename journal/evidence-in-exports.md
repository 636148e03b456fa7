# What counts as evidence in a chain of exports

An export owes the attachments of its records, and those in its list `earlier`. That list is on the disk before the file appears, so the debt
is known from the moment that there is an export. Only a copy with the right hash pays it. The next export takes over the rest.

## Options

- **List all as missing first, and strike them off.** This survives a kill and a full disk. But it trusts a note over the files: a photo that
  rots or is lost in copying is never fetched again, and a chain that 0.4.0 broke has no list. Not built.
- **Publish the file only after its photos.** Then one slow photo keeps the records out of the backup. Not built.
- **Hash the previous export's copies.** Chosen. It costs one reading of the previous export, and needs no state.

## Giving a photo up

A 404 says only that no hub in reach has a share, and a hub that is cut off says it of saved files. A saved file has shares at more than
`f + b` of today's hubs once the hand-over is done. So the export believes a 404 only between two checks that the hand-over is done and that all
but `f` hubs are linked and count. The unit must be revoked, or the photo may still be on its way. A successor can still `carry` it, so a
photo that is given up stays owed and is asked for again. An option to ignore missing photos was rejected, since it would stay in the nightly job.

## What the test does

It makes each write fail in turn, with a folder in the file's place, and then also removes all that comes later, as a kill would. It fills no
real disk and kills no process. The scripts named in the two bug entries do that.

## Left as it is

- `--since PROOF` cannot know which attachments the other site lacks. The manual says to keep the proof after an exit with 3.
- At a site with too few hubs, each attachment takes 5 s to be refused. The wait is the hub's, in `Dispersal`.
- A unit's export in a folder of backups counts with its roster, which no hub need have seen.
