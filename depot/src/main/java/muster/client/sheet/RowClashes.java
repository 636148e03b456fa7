package muster.client.sheet;

import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one key that contradict each other. */
final class RowClashes {
  private final Op op;
  private final boolean timed;
  private final String rowNoun;

  RowClashes(Op op, boolean timed, String rowNoun) {
    this.op = op;
    this.timed = timed;
    this.rowNoun = rowNoun;
  }

  /** Why two rows of one key cannot both be taken, or null. */
  @Nullable String clashOf(TableRow one, TableRow other) {
    if ((one.tag() | CheckedRows.LABELLED) != (other.tag() | CheckedRows.LABELLED)) {
      return clash(
          one,
          other,
          "rows with different cells all make the key \"" + one.key() + "\", as does",
          "; take the / out of those cells");
    }
    if (!one.name().isEmpty() && one.name().equals(other.name()) && one.cells() != other.cells()) {
      return clash(
          one,
          other,
          "the name \"" + one.name() + "\" is repeated from",
          " with the same key; add them up in one row, or give the later one a name of its own");
    }
    if (op == Op.COUNT) {
      return clash(
          one,
          other,
          "the key \"" + one.key() + "\" is repeated from",
          "; add them up in one row, or add a column to --key");
    }
    if (op == Op.SET
        && one.timeMillis() == other.timeMillis()
        && !(timed && one.value().equals(other.value()))) {
      return clash(
          one,
          other,
          "the key \"" + one.key() + "\" is repeated from",
          (timed ? " with the same time" : ", and with no --time neither is the later")
              + "; add a column to --key, or use --op log");
    }
    return null;
  }

  private String clash(TableRow one, TableRow other, String trouble, String rest) {
    return "%1$s %2$d: %3$s %1$s %4$d%5$s"
        .formatted(
            rowNoun,
            Math.max(one.number(), other.number()),
            trouble,
            Math.min(one.number(), other.number()),
            rest);
  }
}
