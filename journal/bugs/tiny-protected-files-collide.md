# A tiny protected file could be fetched as another

Status: fixed

**Found by** a tester on real processes, with erasable files of one byte.

**How it showed.** `GET /v1/attachments/HASH?open=true` gave other bytes than the record had: 6 of 80 such files.

**Cause.** A ciphertext is as long as its file, so a short one can equal another, or a plain file. The request named only the hash,
and the hub opened the file with the key of whichever record it found. `fetch` did the same at a hub and from an export, and so did the console.
Shares were never at risk, since their names have the record's key and time. Erasing one file leaves the other's.

**Fix.** A fetch can name the record, and the file's place in it. The console always does for a short file. With only a hash, `ShortFiles` looks for all
records that list it, and the fetch is refused if they may mean different files. An erased record still counts there, so its hash never gives another's file.

Padding short ciphertexts was rejected on paper. It does nothing for stored files, and readers of 0.4.0 could not open the new ones.
Asking only which shares exist was rejected too: it misses an erased file, and one that has yet to be sent.

**Test.** `ShortFilesTest`.

**Cost.** Where a kind is protected, the first request for a file of under 8 bytes makes a hub read all its records once, in each run.
A hub can compare only the records that it has, so name the record when you fetch at another hub than the one that listed it. A client of 0.4.0 cannot, and picks as before.

## The search was the wrong mechanism

The script `tiny-protected-files-collide` showed what that last cost means. A reader listed a record at one hub and fetched its file by hash at another, which had only an older record with the same ciphertext. It got Y for N.
No search of a hub's records can rule out one that it lacks, so the hash of a short file never says which is meant. The search is gone. Where a kind is protected, such a fetch must name its record, unless the request or the token is limited to plain kinds.
That also ends [the read of every record](short-file-needs-every-record.md).

`ShortFilesTest` now expects the refusal while the hub has a single record with that hash, where it used to expect the file.
