# Sealed kinds

In a field trial, `grep` found 306,236 names on one hub's disk and 19,087 on a tablet. Hubs must go on merging, proving and counting records that they
cannot read, with no agreement between units. [The manual](../docs/guide/7-privacy.md#seal-personal-data) has the result and the formats.

## Where the ciphertext goes

| Option | Why not, or why |
|---|---|
| In the blob, with an empty value. This was the first design | Answers leave blobs out, so every reader would need a second request for each row, and a proof would not hold its own values |
| As base64 in a member of the JSON value | It needs no change to any merge. But it is a third larger, and a plain record could pose as a protected one. A reader would then ask for a key, be told that there is none, and call an honest hub a withholder |
| **In the record's field 9, with the clear fields as the value** | Filters, counts, places and sums work unchanged, since they see only the value. The merge changes in three places: a content's bytes, its equality, and the digest of a retry |

`random.test.mjs` holds the Java and JavaScript merges to the same bytes on such records, and `RandomDetails` holds the index to the merge.

## Keys

**One key pair for each kind.** Wrapping each record for each reader costs 80 bytes a reader, and gives a new reader no history.

**The wrapped keys are in the roster.** The first design kept them in files, since every full proof carries the roster. But a reader costs about 135 bytes at each
rotation, against a proof of 341 kB at sixty hubs. Files would have to reach every reader after every rotation, and a revocation could not rotate by itself. Each old key is wrapped to the next, so
a rotation costs the same however many came before.

**Readers use the keys that Muster has.** A unit's Ed25519 key is converted to X25519, as libsodium does, and as age does for SSH keys. So `--seal u7` needs no visit to u7, and `decide` needs no option.
A separate key would avoid using one secret in two schemes, and would cost a second kind of request file and key folder. The conversion of the public key is the only arithmetic that is
not a single library call. It is tested against the library's own public key for 200 secrets.

**One layer, not two.** The first design sealed with HPKE, and encrypted that again under the record key. Here the body key is HPKE's export for the record key, so it takes both secrets,
and erasing works on readers too. The records of one append then share a key agreement, which would otherwise cost 285 µs for each to seal and 224 to open, by that design's measurement.
The context is dropped when the append ends.

**A forked roster.** The kept branch gets a new key to which the other's keys are wrapped, or what was sealed there could never be read. It is sealed if either was,
keeps in the clear only what both did, and loses a reader that either dropped. A reader that only the other branch added must be added again.

## Telling equal values apart, and what that leaks

Whatever lets a unit see that two secrets are equal also lets its thief test guesses.

| For retries | Result |
|---|---|
| Leave the body out of the digest | Nothing leaks. But a different report under a used id is dropped as a repeat, with no refusal and no doubt: a silent loss |
| **A keyed hash of 64 bits** | As exact as in a plain kind, but a stolen tablet confirms a guessed name, even after an erasure |
| 16 bits of a keyed hash, which was built first | One misused id in 65,536 goes unnoticed. A thief with a million guesses is left with 15 |

No design escapes this, since a thief can run whatever the unit can: each bit that halves the losses also halves the thief's list. Sixteen bits gave the worst of both.
They already confirmed any one guess, and read off a value with few choices. They lost reports silently. And they were too few to trust with a phone's edit, which was therefore written again and [contested newer reports](bugs/unchanged-edit-contests-protected-key.md).

Three ways round were argued and not built. A key that is forgotten after a while fails the usual retry, which follows a restart. Leaving the comparison to readers puts each honest retry in doubt for everyone else.
A phone's random `instanceID` could key the hash if records had only a hash of it, but users trace submissions by that id, and it would do nothing for apps.

The record states its whole digest, so a retry is known across a rotation, a change of clear fields, and the moment when its kind was first protected.
The same keyed hash stands in a phone's note of a submission, and in the name of an imported log entry.

Between units there is no shared secret, and any public tag would let a looted hub test guesses. So hubs call equal reports contested, which is the safe side, and readers compare again.

An import leaked more than expected: hashes of 16 single rows, a name for each log entry made from its value, and a *sum* of row hashes, so that two versions differed by the hash of the added row.
A protected import has none of the first, keyed names, and a hash of the sum. It also cannot read its earlier rows, so it takes any two values for possibly the same when it looks for an overlap,
and never keeps a part of the last version. With clear fields it would otherwise have kept a row whose hidden column had been deleted.

## Rules that look at a value

Two wrong answers came from rules that compared values and were given ciphertexts. So each such rule was listed. Where equality raises a doubt, a protected record must pass for equal. Where a difference does, it must pass for different.

| Rule | In a protected kind |
|---|---|
| Sums, counts, takes, and the doubts on amounts, with an import's samples | Exact, since amounts are in the clear |
| `reused_id`, and a unit's refusal of a used id | Exact, by the retry digest. It missed one in 65,536 |
| `two_ops`, and the number that a `count` supersedes | Exact, by one bit from the writer. Both were missed. Doubting every protected value beside a sum would have let a count supersede a depot's address |
| `name_conflict` of adds | Exact. One waybill at two units was always in doubt, though its ciphertext hides nothing |
| A phone's edit or late photo | Exact, by a keyed hash in the unit's note |
| A revived report | A doubt if the times are equal. It was missed |
| Contested values, `hidden_report`, `rival_versions`, `name_conflict` of entries | A doubt, even if the values are equal |
| Filters and groups | A hidden field is lacking, and such rows are counted apart |
| `decide` | It opens what it needs, or says no. It waits for its own queued protected records. The kinds of decisions and cancellations cannot be protected |

## Before the disk

A file arrives before the record that says its kind, and a spool holds records before the unit has asked a hub for the roster. So all scratch files are encrypted under a key in memory, whatever their kind:
the spool, an import's sorted runs and its upload, a phone's parts, and a long CSV answer. Most were unlinked already, but their blocks reach the disk.

An attachment is encrypted as it arrives, and that ciphertext becomes the attachment, so it is written once. CTR keeps the size, so the limit stays at 100 MiB. The signed record has the ciphertext's hash, and its own
ciphertext has the plain hash, much as Matrix does it.

## Who opens an erasable kind

The console is often served over plain HTTP, where a browser has no WebCrypto, and a spreadsheet has no code at all. So the hub opens erasable records, but only in the unsigned JSON as it leaves, with keys read from the store each time.
Nothing that is signed, indexed or cached is open, so old frontiers give the same bytes after an erasure.

## Decisions

`casualty:C-1:name=Asha` with a go gives the name away, so such a decision is sealed to that kind. Its reasons quote values and would outlive an erasure, so they are shown and not recorded.
It lists the reports that it opened. Without that, an honest no-go of a dispatcher who is no reader would fail at an auditor who is.

## Measured

`bench/sealing 100000`, once, with three hubs on a machine of 32 cores that other work kept at a load of 40 to 90. Each time includes starting Java with no class archive. The noise is tens of percent, as the plain single appends show.

| Seconds | Plain | Erasable | Sealed |
|---|---|---|---|
| Append one | 2.3 | 2.4 | 2.4 |
| Query one | 1.7 | 1.6 | 1.9 |
| Append a file of 50 MB | 8.8 | 8.6 | 9.2 |
| Fetch it | 2.9 | 2.9 | 3.2 |
| Append 100,000 | 5.9 | 9.2 | 10.9 |
| Query them as JSON | 8.4 | 12.4 | 16.2 |
| As CSV | 7.1 | 10.1 | 16.0 |
| Import 100,000 | 8.7 | 10.9 | 12.5 |
| Append 10,000 one by one, over HTTP | 44.9 | 32.1 | 31.5 |
| Query those | 2.5 | 2.6 | 5.0 |

Long reads are the worst gap, at about twice the plain time. A profile of the first version had 64% of the reader's samples in opening, and only 12% in cryptography. The rest was parsing and hashing, with each
winner sent and parsed twice. "Open each report once, and agree keys on all cores" removed that, but the ratio moved only from 2.1 (on 200,000) to 1.9, which is within the noise. **The gap is not closed.**
What is left is a second request for each page's keys, a second read of each record at the hub, and a ciphertext that travels in both the JSON and the signed answer. Sending the keys beside the page would remove the first two.

Records that were appended one by one cost a key agreement each. Reading 10,000 took 5.1, 5.2 and 4.3 s on one thread, and 5.0, 4.4 and 4.1 s on four, alternately and on the same busy machine.
What the encrypted scratch files cost a plain kind was not measured.

## What was wrong at first

- A list of contested keys has two reports of each. The first version let the hub and `verify` end a contest when those two agreed, though a third might differ. Reading the code again found it; `SealedKindsTest` has the case.
- The hub parsed a whole page to open it, outside the bound on memory for rendering. It now takes one result at a time, under a bound of its own.
- The shipped casualty form was keyed by ward, so one person could not be erased. It is keyed by ward and tag.
- `carry` encrypted a plain record of a kind that had since been protected, and sent its photo in the clear, since a copy's files may be saved and gone. An independent review found it with `grep`. Each file that is still at hand is now
  encrypted. A successor's copy also had the unkeyed digest of its value, which only a copy in the same log needs.
- Questions keep a digest of what each report says, written beside this work. It left out the ciphertext, so keys that only sealed fields contested were not counted as contested. `QuestionsTwinTest` caught it once its records were protected.
- A unit notes no protected value of a phone's form, so it wrote each such `set` again when a photo came late, which put its key in doubt. The same submission has the same answers, so those records now stay. A real edit must still write them again:
  a short hash would now and then drop a change, and a long one would confirm guesses.
