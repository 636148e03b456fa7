package muster.protocol.intake;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;

/** About how much of this hub's disk each log has taken, however its records came. */
public final class LogBytes {
  /** What a record takes on disk beyond itself: its hashes, its table entry and its index. */
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private final LogsOnDisk onDisk;
  private final List<LogState> takers = new ArrayList<>();
  private long total;

  LogBytes(LogsOnDisk onDisk) {
    this.onDisk = onDisk;
  }

  /** What a run's records from that position on would take. */
  public static long of(Run run, long from) {
    long bytes = 0;
    List<FieldRecord> records = run.records();
    for (int i = (int) (from - run.start()); i < records.size(); i++) {
      bytes += records.get(i).encodedSize() + RECORD_OVERHEAD_BYTES;
    }
    return bytes;
  }

  public void add(long unit, long bytes) {
    LogState log = onDisk.stateOf(unit);
    if (log.diskBytes == 0 && bytes > 0) {
      takers.add(log);
    }
    log.diskBytes += bytes;
    total += bytes;
  }

  public long takenBy(long unit) {
    LogState log = onDisk.find(unit);
    return log == null ? 0 : log.diskBytes;
  }

  /** How many logs have taken any. */
  public int logs() {
    return takers.size();
  }

  public Map<Long, Long> byUnit() {
    Map<Long, Long> byUnit = new HashMap<>();
    takers.forEach(log -> byUnit.put(log.unit, log.diskBytes));
    return byUnit;
  }

  public long total() {
    return total;
  }
}
