# A standing `set` file that is given `--replaces` twice leaves its keys with no value

Status: fixed

Kind: Wrong. **Found by** an independent test of clients at bb20bcd4, on real processes.

**How it showed.** Three sheets were imported, and the second was put in place of the first and then of the third. A road that it closes had no value, and another unit's "open" gave a go.

**Cause.** Rows come again only if the import that they replace has overtaken them. That was judged by the end of their span, which the first replacement had moved past the third sheet.

**Fix.** They come again unless their span starts after the other's ends. A span only ever grows, so a wrong guess wrote rows that were not needed. [That did harm](undo-after-second-replaces-leaves-rows.md), and rows that stand no longer come again.

**Option left aside.** Always writing them again would be refused where a later report of one of the keys stands.

**Test.** `SameRowsTest.aStandingSheetHasTheLastWordAfterItHasReplacedTwoOthers`, which failed without the fix.
