# A tiny protected file can be fetched as another

Status: open

**Found by** a tester on real processes, with erasable files of one byte.

**How it shows.** `GET /v1/attachments/HASH?open=true` gives other bytes than the record had.

**Likely cause.** By reading only. A ciphertext is as long as its file, so two tiny files can have the same one, and the same hash.
The request names only that hash, and the hub opens the file with the key of whichever record it finds. The bytes are then that other record's file.

**Fix.** None was tried. The request could name the record, or the hub could refuse a hash that records with different files share.

**Test.** None yet.
