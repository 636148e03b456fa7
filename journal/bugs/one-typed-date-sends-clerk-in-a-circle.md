# One typed date sent a clerk in a circle

Status: fixed

**Found by** the script `one-typed-date-sends-clerk-in-a-circle`.

**How it showed.** In a column of dates and one text, each refusal advised the `--date-format` that the next one refused.

**Cause.** Dates were turned into text, and then parsed with the pattern that was meant for typed ones.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). A date needs no pattern. A column with both is refused by that cause. We first meant to import it, but such a column arises when a spreadsheet reads the month first: it leaves 13/03 as text, and has turned 03/04 into the wrong day.

**Test.** `WorkbooksTest.datesAreReadWhateverTheOptionsSayButNotBesideTexts`.
