# What a reader of 0.3 is told about doubts

**Problem.** Hubs no longer run 0.3's rules of doubt, but dispatchers of 0.3 live on during and after an upgrade. Their `decide`
asks for a key's doubts and decodes the signed bytes. It cannot decode a cause.

| Option | Verdict |
|---|---|
| Always refuse | Safe, but every old dispatcher stops at the first upgraded hub |
| Sign "no doubt" in the old form whenever the new rules find none | A full audit by the old rules could find a row, and call an honest hub a liar |
| Keep the old rules in the index | They read whole histories, which is the fault that was to be removed. They also know nothing of counts |
| **Sign "no doubt" only where both sets of rules surely find none, and refuse the rest** | Chosen |

`FormerDoubts` asks the new rules first. It then refuses a key that has a fork, a sheet's row, a count, a copy, a repeated name, an old
correction or undo, two imports, a look-alike with any record, or a report that may be revived. What is left is plain reports, sums,
takes and resolved roads. `SecondVersionTwinTest` compares each such answer with both sets of rules in the merge.

**Telling the two apart.** The request of 0.3 is `doubts=true&canonical_only=true`. A new client adds `causes=true`, and asks again
without it if a hub of 0.3 does not know that parameter. A header would have needed no second request, but the API has
no other, and `curl` users would not see it in the list of parameters. A reader of the JSON needs neither, and gets the new rows.

**The index** has a new version, and is rebuilt at the first start. The old one has no traits, marks or subtotals, and
making them means reading every record, so a migration would be the same work. Meanwhile reads are `provisional`.
