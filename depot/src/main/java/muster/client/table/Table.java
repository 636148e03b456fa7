package muster.client.table;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** The rows of a file, read once and in order. */
public interface Table extends Closeable {
  /**
   * What people write for none, with any punctuation ({@code ~}), and what a spreadsheet leaves of
   * a long number or a failed formula.
   */
  Pattern NO_NAME =
      Pattern.compile(
          "(?i)~++|~*+(?:0[0\\p{Punct}\\s]*+|n~*+a|t~*+b~*+[acd]|none|null|nil|unknown)~*+|"
                  .replace("~", "[^\\p{L}\\p{N}]")
              + SpoiltCells.LOST);

  /**
   * Whether one of a name's parts stands for none. Zeros may be the branch or the line of a serial
   * number, as in {@code 000/004711} and {@code 004711/00}.
   */
  static boolean isPlaceholder(List<String> parts, int index) {
    String part = parts.get(index);
    List<String> beside = part.equals("00") ? parts : parts.subList(index, parts.size());
    return NO_NAME.matcher(part).matches()
        && !(part.matches("00++")
            && beside.stream()
                .anyMatch(other ->
                    other.length() > part.length() && other.matches("(?!0++$)[0-9]{4,}+")));
  }

  /**
   * The next row that is not blank, or null at the end.
   *
   * @throws MalformedException if the file cannot be read any further
   */
  @Nullable Row next() throws IOException;

  /** What a cell is read for. */
  enum Use {
    /** A part of a key or a name, which must match other writers' to the letter. */
    CODE,
    VALUE,

    /** When the row was true. */
    TIME,
    /** A part of a value that is the whole row, from a column that nobody named. */
    FIELD
  }

  /** One row. Its methods throw {@link MalformedException} if that row alone is bad. */
  interface Row {
    long number();

    /** Whether it has the column at all. A feature may leave out a property that others have. */
    default boolean has(String column) {
      return true;
    }

    /** A cell's text without the space around it. It is empty if the cell is blank. */
    String text(String column);

    /** Refuses a cell that a person may see as something other than its text. */
    default void requirePlain(String column, Use use) {}

    /** The same for every cell, as a {@link Use#FIELD}. */
    default void requirePlain() {}

    /** Whether the file says that the cell is a date. Its text is then in ISO 8601. */
    default boolean isDate(String column) {
      return false;
    }

    /** Whether the cell is a formula that adds up cells of its own column. */
    default boolean isSum(String column) {
      return false;
    }

    /** Whether that one of its cells may be worked out from the time of the file's saving. */
    default boolean mayReadClock(int index) {
      return false;
    }

    /** Whether it is not shown, though no filter leaves it out. */
    default boolean isHiddenByHand() {
      return false;
    }

    /** The text of every cell. */
    List<String> texts();

    /** The names of their columns, in the same order. */
    List<String> columns();

    /** The cell as canonical JSON if the file gives it a type, and otherwise null. */
    @Nullable String typed(String column, Numerals numerals);

    /** A cell as canonical JSON. One that the file gives no type is left to the numerals. */
    default String json(String column, Numerals numerals) {
      String typed = typed(column, numerals);
      return typed == null ? numerals.json(column, text(column)) : typed;
    }

    /** A cell as an amount. The point in a typed number is never a mark between thousands. */
    default String whole(String column, Numerals numerals) {
      String typed = typed(column, numerals);
      if (typed == null || typed.startsWith("\"")) {
        return numerals.whole(column, text(column));
      }
      MalformedException.require(
          typed.matches("-?[0-9]+"),
          "%s is %s, not a whole number; correct it, or count in a smaller unit"
              .formatted(column, typed));
      return typed;
    }

    /** The whole row as canonical JSON, with each cell as it is written. */
    String json();

    /** The same, with each cell as {@link #json(String, Numerals)} has it. */
    String json(Numerals numerals);
  }
}
