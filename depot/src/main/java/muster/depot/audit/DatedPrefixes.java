package muster.depot.audit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.FieldRecord;
import muster.proof.merge.HeldLog;
import muster.proof.scratch.Scratch;
import muster.proof.scratch.ScratchSpace;

/**
 * How far each log had got at some times, found while the logs are read. A log's order outranks its
 * dates: what follows a record that is dated at a time was written no earlier, whatever date it
 * gives, as when an old ledger is imported.
 */
final class DatedPrefixes {
  private static final class Progress {
    final long address;
    int passedTimes;

    /** The size of the log just after its last record with a possible date. */
    long dated;

    Progress(long address) {
      this.address = address;
    }
  }

  private final long[] times;
  private final long latestMillis;
  private final ScratchSpace sizes;
  private final Map<HeldLog, Progress> logs = new HashMap<>();

  /**
   * @param latestMillis a record that is dated later has a wrong clock, which says nothing of those
   *     that follow it
   */
  DatedPrefixes(long[] timesMillis, long latestMillis, Scratch scratch) {
    this.times = Arrays.stream(timesMillis).distinct().sorted().toArray();
    this.latestMillis = latestMillis;
    this.sizes = new ScratchSpace(scratch);
  }

  /** Takes the record that a log has just been given. */
  void note(HeldLog log, FieldRecord record) {
    if (record.timeMillis() > latestMillis) {
      return;
    }
    Progress at =
        logs.computeIfAbsent(log, _ -> new Progress(sizes.reserve(Long.BYTES * times.length)));
    while (at.passedTimes < times.length && times[at.passedTimes] <= record.timeMillis()) {
      sizes.setLong(at.address + (long) Long.BYTES * at.passedTimes++, at.dated);
    }
    at.dated = log.size();
  }

  /** For one of the times that it was made with. */
  long sizeBefore(HeldLog log, long timeMillis) {
    Progress at = logs.get(log);
    if (at == null) {
      return 0;
    }
    int index = Arrays.binarySearch(times, timeMillis);
    return index < at.passedTimes ? sizes.longAt(at.address + (long) Long.BYTES * index) : at.dated;
  }
}
