# Replacing one copy of a doubled sheet ends the doubt

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** Two units imported a sheet, and one corrected a row with `--replaces`. Every doubt ended, and
every sum stayed doubled.

**Cause.** The new rows have another content name, so nothing paired with them.

**Fix.** An import also pairs by the content of every version that it replaced. The undo's blob names
the successor. Imports of 0.2 [needed another link](replacement-of-0.2-ends-doubt.md).

**Test.** `DoubtRulesTest.aReplacementDoublesWhatItsEarlierVersionsDid`, which also runs the story by the rules
of 0.2 and shows their answer. The script `correction-ends-double-import-doubt` now exits with 0.

**Cost.** A unit that imports another's sheet by mistake, and replaces it with its own that has the same keys,
leaves those keys in doubt: the records look just like a correction. `--undo` and then a plain import does not.
A key that one version in the chain lacks breaks the chain for that key. It is part of [the second rules of
doubt](../second-rules-of-doubt.md).
