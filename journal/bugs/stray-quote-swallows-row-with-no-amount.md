# An unclosed quote swallows a row whose amount is a word

Status: fixed

Kind: Wrong. **Found by** the [review of changed tests](../changed-tests.md). It came from [the fix for inch marks](inch-mark-closes-stray-quote.md), and was never released.

**How it showed.** Under `add`, `A,1,"wet / B,n/a,pipe 2"` exited with 0 and had no B. Without the quote, B's row is refused, and someone fills in its amount.

**Cause.** A line with a word where the amount belongs was held to be no row, so that a note such as `rice,oil,salt` would pass.

**Fix.** That exception is gone, and quotes are judged alike under every op.

**Cost.** Such a note needs `--multiline` again. The exception had let through 101 more of 600 generated sheets that were full of them, and made no difference to notes with a space after each comma.

**Test.** `ImportTest.aCellThatCouldBeRowsIsNeverReadAsOneInSilence` has `rice,oil,salt` again. Three rows of `CheckedRowsTest.anUnclearFileIsRefused` failed without the fix.
