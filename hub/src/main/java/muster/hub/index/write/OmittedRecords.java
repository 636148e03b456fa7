package muster.hub.index.write;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Stretches of logs with no fork that an index passes over. See {@link RecordCensus}. */
public final class OmittedRecords {
  public static final OmittedRecords NONE = new OmittedRecords(Map.of());

  /** The records {@code [start, end)}, and what a quota counts of them. */
  record Stretch(long start, long end, long quotaBytes) {}

  /** By unit, and then by their starts. */
  private final Map<Long, NavigableMap<Long, Stretch>> stretches;

  OmittedRecords(Map<Long, NavigableMap<Long, Stretch>> stretches) {
    this.stretches = stretches;
  }

  public long count() {
    return stretches.values().stream()
        .flatMap(log -> log.values().stream())
        .mapToLong(stretch -> stretch.end - stretch.start)
        .sum();
  }

  /** The first that starts at or after a position. */
  @Nullable Stretch from(long unit, long position) {
    NavigableMap<Long, Stretch> log = stretches.get(unit);
    Map.Entry<Long, Stretch> next = log == null ? null : log.ceilingEntry(position);
    return next == null ? null : next.getValue();
  }
}
