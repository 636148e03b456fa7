# Summing plain additions

**Problem.** An audit judges each override at its own past frontier, and [merged the key's whole history for each](bugs/audit-reads-key-again-for-each-override.md).

| Option | Verdict |
|---|---|
| Make each merge cheaper | Lowers the factor, and leaves the product |
| Carry one override's answer to the next, as a dispatcher does with its own later records | Frontiers of different dispatchers do not follow from each other, and a later record can change the status of an earlier one |
| Use the hub's index | An audit is to trust nothing but the merge |
| **Sort out, once, the additions that no rule can touch** | Chosen |

Only the last was built. An addition is plain if nothing supersedes, copies, cites or names it, no other record has a name or number like its own, and each count either covers it or is older. That holds at every frontier. What depends on
the frontier is decided for a whole log at once: a fork, a cut-off, a grant or a count of lacked records has that log's additions listed after all. The merge then runs unchanged on the rest, and adds the plain ones' subtotals.

It is still a product, but of a scan over six numbers a record, which decodes and allocates nothing.

**The risk** is a new rule of doubt that joins records in a way which `PlainAdds` does not know. `AbridgedMergeTest` compares both merges on the random logs of the index's tests, and on depots' waybills.

| Bytes allocated, 500 deliveries | 1 override | 40 |
|---|---|---|
| Plain, after the first version | 4.2 MB | 21.9 MB |
| With the keys of the status lists hashed once, and no text in making the JSON | 4.2 MB | 18.0 MB |
| With the doubts searched once, and not again for the value's notice | 4.1 MB | 15.9 MB |
| Rows of a sheet, before and after those two | 101 and 66 MB | 3,404 and 2,019 MB |

**A wrong guess.** The test passed at once, but only because loading classes made its first audit dear. In a warm JVM, it failed on the 450 kB that each override took whatever the history.

**Not done.** Rows of a sheet depend on its current version, and several rules look at a sheet's first row or at all its amounts. They would need subtotals by part.

**It has drifted once already.** A new rule doubts a waybill that a count includes in another spelling, and was not added to `PlainAdds`. The abridged merge then lost that doubt.
Seed 72 of `AbridgedMergeTest` showed it in the full CI, before any release. A count's names now also link by their stems and numbers.
