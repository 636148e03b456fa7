# A first row of data was taken for HXL hashtags

**Found by** the script `first-row-taken-for-hashtags`.

**How it showed.** A file whose items and waybills began with `#` lost its first row, and the import succeeded.

**Cause.** A row passed for hashtags if over half of its cells looked like them.

**Fix.** It is a row of hashtags only if a later row has something else in one of those columns. If it also has a cell that is no hashtag, the file is refused.

**Test.** `CheckedRowsTest`, the cases with `#A1` and `#R1`.

**Cost.** An HXL row with a note in it is refused until the note is removed.
