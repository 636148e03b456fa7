package muster.hub.index;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reads that have many records to judge from holding up any other. They give up their
 * turns, and go on one at a time in slices. {@link Judgements} carries each slice's work to the
 * next, and to all others who read that key. Thread-safe.
 */
final class LongReads {
  /** About a tenth of a second. */
  static final long FIRST_SLICE_RECORDS = 8_192;

  /** A read has judged as many records as it may at once. */
  static final class SliceEnded extends RuntimeException {
    private static final long serialVersionUID = 1;

    SliceEnded() {
      super(null, null, false, false);
    }
  }

  private final Lock lane = new ReentrantLock(true);
  private final Supplier<? extends QueryIndex.Loan> lendTurn;

  LongReads(Supplier<? extends QueryIndex.Loan> lendTurn) {
    this.lendTurn = lendTurn;
  }

  /**
   * Runs a read until it ends within its slice. Slices grow, so it ends even if nothing is kept.
   *
   * @param read given how many records it may judge
   */
  <T> @Nullable T run(LongFunction<@Nullable T> read) {
    try {
      return read.apply(FIRST_SLICE_RECORDS);
    } catch (SliceEnded _) {
      try (var _ = lendTurn.get()) {
        return inSlices(read);
      }
    }
  }

  private <T> @Nullable T inSlices(LongFunction<@Nullable T> read) {
    for (long records = FIRST_SLICE_RECORDS; ; records += records / 8) {
      lane.lock();
      try {
        return read.apply(records);
      } catch (SliceEnded _) {
        // The next slice finds what this one has judged.
      } finally {
        lane.unlock();
      }
    }
  }
}
