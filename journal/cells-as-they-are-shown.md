# Reading a cell as it is shown

**Problem.** Fourteen scripts showed a workbook's cell being read as something that no clerk saw there, or a sound workbook being refused. [The first reader](workbooks.md) flattened each cell to text
before any check, and its library gave no merges, fonts or style numbers.

## The reader

| Option | Why not, or why |
|---|---|
| Keep fastexcel, and strip formulas from the XML first, as the review advised | That needs our own pass over every cell, and another over the styles for fonts. The library would be left with the shared texts and one line of date arithmetic, and the tab would be parsed three times |
| Apache POI's streaming reader | Not tried. Its handler gives formatted text, but not a cell's type, style or merges, so the same passes would be ours again, beside a much larger library |
| Render each format, so that `"WB-"0000` gives `WB-0101` | Formats depend on the locale, and a wrong rendering is a silent wrong key. A refusal is never wrong |
| **A StAX parser and a zip library, with the meaning of a cell in our code** | Chosen. Both were fastexcel's own dependencies. XML and zip stay one call each |

The texts of cells are the same as before, so the hashes that earlier imports stored still match. The one exception is a cell with an escape such as `_x000D_`.

A tab lists its merges after its rows, so there are two passes. Other tabs are no longer unpacked.

## What is refused

A cell keeps a type and at most one flaw. Nothing is refused while reading. `RowMapping` asks about the cells that it uses, once it knows that the row is no total, so an unused column cannot stop an import.

| First idea | What was wrong with it |
|---|---|
| Refuse every merged cell in a used column | Forms merge cells sideways for width, and ledgers have a month's name or "Total" across the table. A merge within one row now passes if it covers no other heading, or is all that its row has |
| Fill a merged cell down | Right for a depot's name, but an amount over two rows may be for both or for each |
| Take an amount with a unit in its format, since the digits are the same | One column can have two units |
| Take only the format General | The accounting format is common, and shows a bare number with padding, brackets and a dash for zero |
| Refuse a date anywhere but as the time | A date as a value, or in a whole row, has one right reading |

## Not done

A fill colour or a comment can also mean "void", and nothing in the file says so. Conditional formats are looked at only for striking through. No file from Excel itself was at hand, so the tests' files are written from the standard.
