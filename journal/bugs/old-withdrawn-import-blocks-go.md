# An import that 0.1 took back is still doubted

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** A right sum was a no-go, with `imported_twice`.

**Cause.** The undo of 0.1 superseded no rows, and the doubt knew no other sign.

**Fix.** An undo is known by its request id, which every release has written alike.

**Test.** `DoubtRulesTest.anUndoOfTheFirstReleaseEndsTheDoubt`, which also runs the story by the rules of 0.2
and shows their answer. The script `old-withdrawn-import-blocks-go` exited with 0 then, and has since [been retired](../accepting-changes.md#the-earlier-scripts).

**Cost.** It is part of [the second rules of doubt](../second-rules-of-doubt.md).
