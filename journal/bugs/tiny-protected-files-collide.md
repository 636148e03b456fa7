# A tiny protected file could be fetched as another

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
