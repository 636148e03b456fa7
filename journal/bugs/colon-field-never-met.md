# A requirement on a field with a colon is never met

Status: open

**Found by** the independent test of less used paths.

**How it shows.** R12 is `{"maxweight:hgv": 40}`, as OpenStreetMap names it. `--require 'road:R12:maxweight:hgv>=18'` is a no-go: nobody has reported the key `R12:maxweight`. No go is wrong.

**Cause.** A key may have colons, so the field is what follows the last one.

| Option | Why not |
|---|---|
| Try each split, and take the key that exists | A go would then depend on which other keys somebody has written, and the proof would have to show the rest absent |
| Quote the field | It would work. It is new syntax in recorded decisions, which every checker must parse, and so a feature |

**The way around** is to give the field another name when it is appended or imported. The manual states the limit.

**Test.** `RequirementTest.aFieldMayHaveAColon`, expected to fail.
