# Folds from shipped tables

**The problem.** Which keys look alike is part of a signed answer, and came from ICU at run time. An embedder's build may pick another ICU. The design review
found 1,369 code points that fold differently under 76.1, so an audit could have called an honest hub a liar. The fold of 0.2 used the JDK's tables, and any later JDK is accepted.

**Options.** Checking ICU's version at start would stop such a build, and keep 15 MB in what an outsider must trust. A new and simpler fold would have changed old answers.

**Chosen.** The same fold as three tables in one text file of 81 kB, which the JavaScript checker reads too. Composing and then decomposing cancel out, so the fold is a
map for each character, a stable sort of combining marks, and a second map. No normaliser is needed.

The fold of 0.2 lowers a final sigma by Java's word boundaries, which no small table gives. It keeps the JDK's normaliser and case mapping, but only on runs of characters
that Unicode 16 had, whose normal forms and case pairs Unicode promises not to change. The categories that it drops come from a table.

**Checked.** `FoldTablesTest` makes the tables again from ICU 79.1, now a library of the tests only, and from Java 25. It compares both folds with their old code on every code point,
every decomposition, and 300,000 mixtures of marks and changing characters. None differs. No later JDK was at hand to try.
