# Reads that went back

**Problem.** A test asked for a fresh proof, then made an ordinary query, and once under load did not
find its newest record. The label was true, since an ordinary read may be 30 s old. But the manual said
that a frontier never goes back on an earlier one, and people rely on it: `prove --fresh`, then look.

Ordinary reads share a proof, and only a successful *query* moved it on. The test nearly always passed,
probably because the shared proof had by then been idle long enough to be replaced. A busy machine makes builds
slow, which lengthens the time that a proof is shared.

| Way back | Found by | Now |
|---|---|---|
| A proof alone did not move the shared proof on | The failure | Every current proof that a reader gets does, in one place |
| A read with a nonce did not either, and the builder went on offering the proof before it | Reading | It counts as the newest, and as not to be shared, so the next read builds one |
| The stand-in for a lagging index was kept for a second, even past a newer answer | Reading | It is kept only for the proof that it stands in for |
| That stand-in had all that was indexed, which in some logs is more than the next proof has | Reading | It is cut to the wanted frontier |

`SharingProofsTest` replays recorded views under a stopped clock. Three of its four cases (proof or
query, with a nonce or without) failed before the change. `IndexTest` checks the cut on forked logs. The third
row has no test of its own.

| Option | Verdict |
|---|---|
| Change the test and the manual | No: the hub had shown the record, and then hid it |
| Share the proof that carries a nonce | It is larger, and shows one reader's challenge to all |
| Move on only once the index has reached the proof | That leaves the same gap, only shorter |

The price is that an ordinary query just after someone's fresh proof may wait for the index, and that
during a long catch-up it is `provisional` where it could have been `complete` and older. I did not
measure that wait apart. The promise [holds across a restart](bugs/j17-reads-after-a-restart.md).
