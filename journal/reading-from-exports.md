# Reading from exports

A field trial of 0.3 could read its final export only with the authority's private key, a forced roster change and a new hub. An auditor has none of those.

## Which code answers

| Option | For | Against |
|---|---|---|
| Start a hub in the command, and ingest | No new code | It needs a key on the roster, and copies every record |
| The audit's merge, `HeldRecords` | No native code | It scans every key of the kind again for each page, so a long list costs the square of its length. A page's doubts and the list of kinds exist only over the index, and would be written twice |
| **The hub's index, over branches that read the files in place** | `Answerer` gives the same pages, doubts and refusals as at a hub, and any new question works at once | It indexes all kinds for each command, and needs RocksDB for a large export |

Only the third was built. The others were ruled out by reading the code. `Answerer` had taken a proof but used only its frontier and roster, which is now `ReadPoint`.
An audit still uses the plain merge, since it must not trust the index. So `verify` needs no native code at any size.

`ExportBranch` keeps 80 bytes of mapped scratch for each record: its leaf, one inner node, and its place in a file. A record is hashed again whenever it is read, because
old media may give other bytes the second time. With `-Xmx128m`, a query printed all 300,000 records of an export, 201 MB of JSON.

An index that is kept between commands would make a second question quick. It was left out, since it would leave personal data in a place that nobody knows to wipe.

## Joining a chain

A run is placed by its hashes alone: it follows whichever branch makes its seal hold. So files of 0.1 to 0.3, which have no peaks at the start of a log, need no code of their own,
and overlaps and forks need no special case. Chains of two files written by each of those three releases verified, passed a full audit and gave all their rows.

Files are sorted by how much their headers list, since a shell puts `day10` before `day9`. One that still comes too early is read again after the others.

## The label

The header is unsigned, so a chain that has lost its last file looks whole. `complete` would therefore be false. `historical` already means "all of this frontier, which may not be current", and adding
a fourth label would break scripts. A chain with a hole is `provisional`, as a hub in that state would be. Only a proof shows that nothing is missing, so the runbook makes one before the last export.

A damaged or short export does not make a proof `INVALID`, as a hub that signed it and lacks its records would. The export claimed nothing, so the verdict is `COULD NOT CHECK`.
