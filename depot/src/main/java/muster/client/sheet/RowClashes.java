package muster.client.sheet;

import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one key that contradict each other. */
final class RowClashes {
  private RowClashes() {}

  /** Why two rows of one key cannot both be taken, or null. */
  static @Nullable String between(
      TableRow one, TableRow other, ImportRequest request, String noun) {
    boolean timed = request.time != null;
    String clash;
    if ((one.tag() | CheckedRows.LABELLED) != (other.tag() | CheckedRows.LABELLED)) {
      clash =
          "rows with different cells all make the key \"%1$s\", as does %3$s; take the / out of those cells";
    } else if (!one.name().isEmpty()
        && one.name().equals(other.name())
        && one.cells() != other.cells()) {
      clash =
          "the name \"%2$s\" is repeated from %3$s with the same key; add them up in one row, or give the later one a name of its own";
    } else if (request.op == Op.COUNT) {
      clash =
          "the key \"%1$s\" is repeated from %3$s; add them up in one row, or add a column to --key";
    } else if (request.op == Op.SET
        && one.timeMillis() == other.timeMillis()
        && !(timed && one.value().equals(other.value()))) {
      clash =
          "the key \"%1$s\" is repeated from %3$s"
              + (timed ? " with the same time" : ", and with no --time neither is the later")
              + "; add a column to --key, or use --op log";
    } else {
      return null;
    }
    String first = noun + " " + Math.min(one.number(), other.number());
    String second = noun + " " + Math.max(one.number(), other.number());
    return second + ": " + clash.formatted(one.key(), one.name(), first);
  }
}
