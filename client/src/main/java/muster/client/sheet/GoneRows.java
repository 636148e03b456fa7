package muster.client.sheet;

import java.util.HashMap;
import java.util.Map;

/** The rows that a ledger's file has lost since its last version. */
final class GoneRows {
  /** Past this many, a row may have become any, which costs no memory. */
  private static final int MAX_REMEMBERED = 10_000;

  private final Map<String, Long> byKey = new HashMap<>();
  private final Map<String, Long> byAmount = new HashMap<>();
  private final Map<String, Long> byName = new HashMap<>();
  private long anyMillis = Long.MAX_VALUE;

  /**
   * Notes a row that may have become any other.
   *
   * @param traced whether that can only be one with its key, its amount or its name
   */
  void add(TableRow row, boolean traced) {
    if (!traced
        || byName.size() >= MAX_REMEMBERED
        || byKey.size() >= MAX_REMEMBERED
        || byAmount.size() >= MAX_REMEMBERED) {
      anyMillis = Math.min(anyMillis, row.timeMillis());
    } else {
      byKey.merge(row.key(), row.timeMillis(), Math::min);
      byAmount.merge(row.value(), row.timeMillis(), Math::min);
      byName.merge(row.name(), row.timeMillis(), Math::min);
    }
  }

  /** Notes a row that can only have become one with its name. */
  void addByName(TableRow row) {
    if (byName.size() >= MAX_REMEMBERED) {
      add(row, false);
    } else {
      byName.merge(row.name(), row.timeMillis(), Math::min);
    }
  }

  /** The oldest time of the rows that this may have been, or {@code Long.MAX_VALUE}. */
  long oldestMillisFor(TableRow row) {
    return Math.min(
        Math.min(anyMillis, byKey.getOrDefault(row.key(), anyMillis)),
        Math.min(
            byAmount.getOrDefault(row.value(), anyMillis),
            byName.getOrDefault(row.name(), anyMillis)));
  }
}
