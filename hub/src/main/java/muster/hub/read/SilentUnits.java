package muster.hub.read;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import muster.protocol.prove.Reasons.Silence;

/** Which silent units an answer names. Thousands of names would be most of every reply. */
final class SilentUnits {
  private static final int MAX_WHOLE_LIST = 1_000;
  private static final int SHORT_LIST = 100;

  private SilentUnits() {}

  /**
   * All of them if they are few, and otherwise some, starting with the authors of the answer.
   *
   * @param silent in order of unit
   */
  static LongStream named(List<Silence> silent, LongStream authors) {
    LongStream all = silent.stream().mapToLong(Silence::unit);
    return silent.size() <= MAX_WHOLE_LIST
        ? all
        : LongStream.concat(authors.filter(unit -> isAmong(silent, unit)), all)
            .distinct()
            .limit(SHORT_LIST);
  }

  private static boolean isAmong(List<Silence> silent, long unit) {
    Comparator<Silence> byUnit = Comparator.comparingLong(Silence::unit);
    return Collections.binarySearch(silent, new Silence(unit, null), byUnit) >= 0;
  }
}
