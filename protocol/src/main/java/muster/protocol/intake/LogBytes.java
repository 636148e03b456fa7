package muster.protocol.intake;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;

/** About how much of this hub's disk each log has taken, however its records came. */
public final class LogBytes {
  /** What a record takes on disk beyond itself: its hashes, its table entry and its index. */
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private final Map<Long, Long> byUnit = new HashMap<>();
  private long total;

  /** What a run's records from that position on would take. */
  public static long of(Run run, long from) {
    long bytes = 0;
    for (FieldRecord record :
        run.records().subList((int) (from - run.start()), run.records().size())) {
      bytes += record.encodedSize() + RECORD_OVERHEAD_BYTES;
    }
    return bytes;
  }

  public void add(long unit, long bytes) {
    byUnit.merge(unit, bytes, Long::sum);
    total += bytes;
  }

  public long takenBy(long unit) {
    return byUnit.getOrDefault(unit, 0L);
  }

  public Map<Long, Long> byUnit() {
    return Collections.unmodifiableMap(byUnit);
  }

  public long total() {
    return total;
  }
}
