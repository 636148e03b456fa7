# A requirement on a field with a colon is never met

Status: fixed

**Found by** the independent test of less used paths.

**How it showed.** R12 is `{"maxweight:hgv": 40}`, as OpenStreetMap names it. `--require 'road:R12:maxweight:hgv>=18'` was a no-go: nobody has
reported the key `R12:maxweight`. Nor could a requirement name a column such as `age <5`, or a kind with a colon. No go was wrong.

**Cause.** A key may have colons, so the kind ends at the first, and the field is what lies between the last and the comparison.

**Fix.** Such a name goes in double quotes: `road:R12:"maxweight:hgv">=18`. Quotes around any other name are part of it, as before.
Decisions of versions 1 and 2 are parsed with no quoting. The JavaScript checker does not parse terms.

| Option | Why not |
|---|---|
| Try each split, and take the key that exists | A go would then depend on which other keys somebody has written, and the proof would have to show the rest absent |
| A backslash before the colon | It would change the meaning of each key that ends with one |

**Cost.** Text that has the quoted form changes its meaning. It used to name the key `R12:"maxweight` and the field `hgv"`, each with half a
pair of quotes. On real processes, a go and a no-go that 0.2 had recorded on such text both still verify.

**Test.** `RequirementTest.aFieldMayHaveAColon`, which was expected to fail, and `quotesEncloseOnlyWhatNeedsThemAndNothingInOldDecisions`.
