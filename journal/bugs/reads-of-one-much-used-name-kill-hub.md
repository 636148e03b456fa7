# Reads of one much used name kill a hub

Status: fixed

**Found by** a tester's script, `reads-of-one-much-used-name-kill-hub`.

**How it showed.** A sum had eight million adds under one name. Four reads of that name, with a limit of a few rows, ran the hub out of heap.

**Cause.** `standingWith` made a list of all records with a label. The doubts that a hub works out unasked used it too.

**Fix.** It is a stream. A read by name keeps only the first page's worth, and the doubts stop at the second record that differs. A delivery's versions had the same fault, once one such add was corrected to another name. They are now kept as pairs of name and amount, whose adds are read as they are needed.

**Cost.** A name with over 65,536 adds is passed over several times for each amount that was corrected.

**Test.** `MuchUsedNamesTest`, stories `named` and `renamed`. With 240,000 adds, each read holds under 1 MB.

**Still in proportion.** `DoubtReader.noteDisputed` lists every renamed add whose delivery is disputed. That takes millions of disputed corrections in one sum to matter, and was not tried.
