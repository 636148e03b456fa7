package muster.protocol.view;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The records of a hub's connected units that are not yet saved, and why.
 *
 * @param windowBytes how much the hub may have under way to its peers
 * @param logs those that have waited longest first
 */
public record Unsaved(long windowBytes, List<Log> logs) {
  public static final Unsaved NONE = new Unsaved(0, List.of());

  /**
   * One unit's.
   *
   * @param records those that the hub has been sent or told of
   * @param millis since its last save, or since it began to wait
   */
  public record Log(long unit, WaitReason reason, long records, long millis) {}

  /** With every reason, in their order. */
  public Map<WaitReason, Long> recordsByReason() {
    Map<WaitReason, Long> records = new EnumMap<>(WaitReason.class);
    for (WaitReason reason : WaitReason.values()) {
      records.put(reason, 0L);
    }
    logs.forEach(log -> records.merge(log.reason, log.records, Long::sum));
    return records;
  }
}
