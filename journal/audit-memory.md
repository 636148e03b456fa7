# A full audit in bounded memory

**The problem.** The merge was one fold over the logs. It held each request id of a unit in the heap, and every selected record of a forked one.
Version 2 made that worse: whether a record counts now depends on names, copies and sheet records in logs that have yet to be read.

**Options.**

- Hold a key's records in the heap. That is the simplest, but a hot key has millions.
- Fetch the logs once for each pass. The rules need up to a dozen passes, over a link.
- Sort on disk and join. It is bounded, but each rule becomes a pipeline that nobody could compare with the manual.
- **Read once into hash tables in scratch memory, and judge each record by look-ups.** The rules stay as predicates.

`proof` may open no file, so it asks a `Scratch` for memory. The command's gives mapped temporary files for anything over 1 MiB. They are filled with zeros
first, so that a full disk is an error with a message and not a fault. One reading now serves all the files inside a proof, which removed the audit's chains of entries.

A log's root at any size is needed for cut-offs, forks and what counts cover. Keeping only the last peak after each record gives that for 32 bytes a record
and no hashing, since the peaks at a size are the last peaks at that size less each of its low bits.

**Measured,** on a busy machine. `AuditMemoryTest` merges 400,000 records of one key, each with a request id and a name, in a heap of 48 MB. Values and doubts
took 17.9 s at first, since each pass judged every record again. Filing records by status once made it 9.3 s. Against real hubs, `verify --audit --full` of a key with 1,500,000 request ids took 17 s in a heap of 64 MB.

**Costs.** Each query reads its key's history again, so a file of many decisions on one hot key takes time in their product. The heap still grows with the number
of imports on one key, with chains of restatements, and, for the doubts of 0.2 and 0.3, with the history of the keys that were asked.

**Verdicts.** `--since` used to skip the answer and exit with 0. Exiting with 3 would have been honest, but the answer can be had, so it now reads everything when
there is one. A hub that is down or refuses, a full temporary folder, or running out of memory in an audit gives 3 and says so. So does a hub that signed no part of the file and is merely behind it.
Running out of memory before any verdict gives the new code 5: scripts take 3 for "valid, but", and a crafted file must not earn that.
