# Faults that remain in the console

Status: open

**Found by** a tester, in Chromium.

- An erased record of a sealed kind is called sealed, also by `query --json`. `RecordOpener` asks for no key that the reader could not use, so it never learns of the erasure.
- Two identical reports of an erasable kind are counted as contested, also by `query --contested`. The index compares ciphertexts, and only plain reads are compared again once they are opened.
- A sum in doubt has no mark on its row, and only the first 100 are named.
- A report's photo leaves the value when another unit confirms it without one. A sealed report shows no sign of its attachment.
- A filtered log says "2 found" of 3 entries. The header stays green while the search says provisional.
- A popup closes when any row changes, and one long group name pushes the figures off the screen.

**Test.** The last two tests of `sealing.test.mjs` show the first two, and are marked `todo`. The others have none.
