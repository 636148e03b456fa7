package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.Deque;
import muster.proof.log.Run;
import org.jspecify.annotations.Nullable;

/**
 * Those of a log's unsent runs that are in memory, in order. The disk has them all, so any may be
 * left out.
 */
final class UnsentRuns {
  /** The memory that the logs of one hub share. */
  static final class Budget {
    private static final long SPARE_BYTES = 24 << 20;
    private static final long NEXT_BYTES = 32 << 20;

    /** It leaves room for all the reads from the disk that may be under way. */
    private static final long MAX_BYTES = 96 << 20;

    private long usedBytes;

    boolean isFull() {
      return usedBytes >= MAX_BYTES;
    }
  }

  private final Budget budget;
  private final Deque<Run> runs = new ArrayDeque<>(2);
  private long bytes;

  UnsentRuns(Budget budget) {
    this.budget = budget;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Keeps a run that has just come, if there is room.
   *
   * @param next whether it is about to be sent, which gives it more room
   */
  void addLast(Run run, boolean next) {
    if (budget.usedBytes < (next ? Budget.NEXT_BYTES : Budget.SPARE_BYTES)
        && (runs.isEmpty() || runs.getLast().end() <= run.start())) {
      runs.addLast(run);
      count(run, 1);
    }
  }

  /** Keeps the run that is to be sent next. */
  void addFirst(Run run) {
    runs.addFirst(run);
    count(run, 1);
  }

  /** Drops what ends by that position, and gives the first of the rest. */
  @Nullable Run firstAfter(long position) {
    while (!runs.isEmpty() && runs.getFirst().end() <= position) {
      count(runs.removeFirst(), -1);
    }
    return runs.peekFirst();
  }

  void clear() {
    firstAfter(Long.MAX_VALUE);
  }

  private void count(Run run, int sign) {
    bytes += (long) sign * run.byteSize();
    budget.usedBytes += (long) sign * run.heapBytes();
  }
}
