package muster.client.table;

import muster.io.json.CanonicalJson;
import org.jspecify.annotations.Nullable;

/**
 * A workbook's cell.
 *
 * @param text a number is written in full, and a date in ISO 8601
 * @param flaw why that text may not be what a person sees there
 */
record TabCell(String text, Type type, @Nullable Flaw flaw) {
  static final TabCell BLANK = new TabCell("", Type.TEXT, null);

  enum Type {
    TEXT,
    TRUTH,
    DATE,
    NUMBER,
    /** A number that is shown with a set count of decimals, so that 1.1 may be 1.10. */
    DECIMAL,
    /** A number whose formula adds up cells of its own column. */
    SUM
  }

  /** Each completes a sentence that begins with the cell's address. */
  enum Flaw {
    FAILED("shows an error; mend its formula, or type its value"),
    UNCALCULATED(
        "has no result; have a spreadsheet recalculate the whole file, with Ctrl+Alt+F9 in Excel or"
            + " Ctrl+Shift+F9 in LibreOffice, and save it"),
    FORMATTED(
        "has a format that shows more or other than its content; give it the format General, and"
            + " type what it should say"),
    STRUCK("is struck through; delete what no longer holds, or take the line off"),
    STRUCK_BY_RULE(
        "may be struck through by conditional formatting; delete the rows that no longer hold, and"
            + " then that rule"),
    CLOCKED(
        "may come from NOW() or TODAY(), which date every row anew at each saving; type the time at"
            + " which the row was true"),
    MERGED("is part of a merged cell; unmerge it, and type its own value in each cell"),
    HIDDEN("is in a hidden column; show or delete that column, or name the value with --value");

    final String problem;

    Flaw(String problem) {
      this.problem = problem;
    }
  }

  TabCell with(@Nullable Flaw other) {
    return flaw != null || other == null || text.isEmpty() ? this : new TabCell(text, type, other);
  }

  String json() {
    return type == Type.TEXT || type == Type.DATE ? CanonicalJson.string(text) : text;
  }
}
