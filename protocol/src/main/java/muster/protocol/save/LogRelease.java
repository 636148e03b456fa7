package muster.protocol.save;

import muster.proof.log.Run;

/**
 * How far {@link BacklogPush} has sent one log. Until that is near the end, the log's new runs can
 * save nothing, so they may leave their room on the uplink to the older records.
 */
final class LogRelease {
  private long sent;
  private boolean forSave;

  /** Where the last run ends that left its room. */
  private long deferredTo;

  private long leftBytes;

  /** Whether the end has been in reach, so that new runs are worth pushing again. */
  private boolean closing;

  LogRelease(long from) {
    this.sent = from;
  }

  /** One that goes on until the peers that a save needs have the log, and not just one of them. */
  static LogRelease forSave() {
    LogRelease log = new LogRelease(0);
    log.forSave = true;
    return log;
  }

  boolean isForSave() {
    return forSave;
  }

  long sent() {
    return sent;
  }

  /** How much of a log of that size is this release's to send. */
  long endOf(long size) {
    return closing ? Math.min(size, deferredTo) : size;
  }

  /** Says whether a new run waits for the older records. Once one does, so do those after it. */
  boolean defers(Run run, boolean uplinkIsFull) {
    boolean defers = !closing && (uplinkIsFull || deferredTo > 0);
    if (defers) {
      deferredTo = run.end();
      leftBytes += run.byteSize();
    }
    return defers;
  }

  /** Whether new runs have left room for a bundle of that size, or for all that remains. */
  boolean hasRoomFor(int bytes) {
    return closing || leftBytes >= bytes;
  }

  long takeRoom() {
    long bytes = leftBytes;
    leftBytes = 0;
    return bytes;
  }

  /**
   * Notes a run that was sent, and says whether it was the last.
   *
   * @param wanted the size up to which records were asked for
   */
  boolean sentUpTo(long end, long wanted) {
    sent = end;
    closing |= end == wanted;
    return closing && end >= deferredTo;
  }
}
