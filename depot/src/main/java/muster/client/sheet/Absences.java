package muster.client.sheet;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The added rows with no time that have stopped counting, and may yet come back. Each such import
 * passes them on to the next in its {@link Description}, so no older version has to be read again.
 *
 * @param dropped those of its own sheet
 * @param undone those of the unit's other imports of its kind, which were taken back or cut off
 * @param ended a hash of each import whose rows have been among those
 * @param holdersRead whether a hub has shown what the earlier holders of the unit's name imported
 */
record Absences(List<Row> dropped, List<Row> undone, List<Integer> ended, boolean holdersRead) {
  static final Absences NONE = new Absences(List.of(), List.of(), List.of(), false);

  /**
   * A new row is asked about if it is an exact copy of this one. Each of the other two ways ends
   * once it has been asked about, so the questions come to an end.
   *
   * @param amount empty if it stands for more rows than can be compared, and is like any row
   * @param label a hash of its name or else of its other cells, or 0 if it has neither
   * @param byLabel whether a row with its label is asked about
   * @param byAmount whether a row with its amount is
   */
  record Row(
      String key,
      String amount,
      int label,
      long millis,
      long writer,
      boolean byLabel,
      boolean byAmount) {
    Row {
      Stream.of(key, amount).forEach(Objects::requireNonNull);
    }

    static Row any(long millis) {
      return new Row("", "", 0, millis, 0, true, true);
    }

    boolean standsForMany() {
      return amount.isEmpty();
    }

    Row narrowed(boolean labelAsked, boolean amountAsked) {
      return new Row(
          key, amount, label, millis, writer, byLabel && !labelAsked, byAmount && !amountAsked);
    }
  }

  Absences {
    dropped = List.copyOf(dropped);
    undone = List.copyOf(undone);
    ended = List.copyOf(ended);
  }
}
