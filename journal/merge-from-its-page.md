# A second merge, from the page alone

## The problem

An outsider who wants more than `b + 1` signatures must recompute an answer, and so needs every rule of the merge. Until 0.4 nobody had tried to get them from `spec/queries.md`.

## What was done

The merge in `checker/merge` was written from that page and `spec/formats.md`. I did not read the Java merge. I had seen a draft of the rules, and for other work the Java types of queries and
results. It is about 730 lines, holds everything in memory, and has one function for each cause of doubt.

It passed all 55 transcripts at the first run. That showed little, since those are the cases that the page's author thought of. So `random.test.mjs` gives both merges
the same random histories, with the Java one as a black box, and compares the bytes of every type of query, with short pages too. Each seed favours a few kinds of record, so that rare pairs meet.

| Run | Histories that differed | Cause |
|---|---|---|
| 1 | 111 of 1,500 | "The records of such a sum" could mean a look-alike sum that is not 0, or any |
| 2 | 38 of 1,500 | The page did not say whose word a copy or a restatement is, when "another unit" supersedes it, nor that a restatement follows only the id that it spells. And I had overlooked that a take's `NAME` is hexadecimal |
| 3 | 9 of 4,000 | The rest of the first of those, and an undo that "starts further on" at the same position of another branch |
| 4 | 0 of 4,000 | |
| 5, with keys in other scripts, rows over 4 MiB, the first rule of cut-offs and later holders of a name | 2 of 3,000 | A suspect that supersedes a restated record of another series raises no doubt on the restatement |

The rules then changed twice more, in counts and in three doubts. Each time the JavaScript followed from the page's new sentences, and 2,000 histories showed no difference.

Only the first would have shown in ordinary use. No difference was a fault of the Java merge. Each was settled by making the JavaScript follow it, and by reporting the sentence.

## What is not compared

The histories have no sum of over 10,000 records, no eight rival counts and no marks of a carry. Those rules were written from the page and not checked against Java. Folds are compared on eight keys only.

## Where it gets records

From an export, and not from a hub, so the checker stays offline. It finds each entry's records by walking back from its root, and so needs to trust nothing in the file. An export that falls short gives no verdict on the answers, and never "invalid".
