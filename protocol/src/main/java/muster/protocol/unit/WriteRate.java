package muster.protocol.unit;

import muster.proof.log.Run;
import muster.protocol.wire.UnitMessage.Hello;
import muster.transport.rate.RateMeter;

/**
 * How fast a unit has lately been writing. A hub that is told need not take seconds to learn it.
 */
final class WriteRate {
  private static final long MEMORY_MILLIS = 700;
  private static final long BACKLOG_MILLIS = 2_500;

  private final RateMeter records = new RateMeter(MEMORY_MILLIS, -SendWindow.NEVER);
  private long queuedRecords;
  private long sentBatches;
  private long sentRecords;
  private long sentBytes;

  /** The log had this size at that time, and not all of it is saved. */
  private long oldRecords;

  private long unsavedSinceMillis = -SendWindow.NEVER;

  WriteRate(long queuedRecords) {
    this.queuedRecords = queuedRecords;
    this.oldRecords = queuedRecords;
  }

  /** More than a batch at once is a backlog, and says nothing of the rate. */
  void queued(long size, long nowMillis) {
    if (size > queuedRecords) {
      records.add(Math.min(size - queuedRecords, UnitNode.AMPLE_RECORDS), nowMillis);
    }
    queuedRecords = size;
  }

  void sent(Run run) {
    sentBatches++;
    sentRecords += run.records().size();
    sentBytes += run.byteSize();
  }

  long sentBatches() {
    return sentBatches;
  }

  void saved(long size, long nowMillis) {
    if (size == queuedRecords) {
      unsavedSinceMillis = SendWindow.NEVER;
    } else if (size >= oldRecords) {
      unsavedSinceMillis = nowMillis;
      oldRecords = queuedRecords;
    }
  }

  boolean isAllSaved() {
    return unsavedSinceMillis == SendWindow.NEVER;
  }

  /** Whether records have waited for longer than a change of hubs takes. */
  boolean hasBacklog(long nowMillis) {
    return nowMillis - unsavedSinceMillis > BACKLOG_MILLIS;
  }

  /** It is 0 only for a quiet unit with a backlog, which a hub could not otherwise tell. */
  long bytesPerSecond(long nowMillis) {
    return !isBusy(nowMillis) && hasBacklog(nowMillis) ? 0 : 1 + measured(nowMillis);
  }

  boolean isBusy(long nowMillis) {
    return measured(nowMillis) >= Hello.BUSY_BYTES_PER_SECOND;
  }

  private long measured(long nowMillis) {
    return (long) (records.perSecond(nowMillis) * sentBytes / Math.max(1, sentRecords));
  }
}
