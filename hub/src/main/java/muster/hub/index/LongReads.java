package muster.hub.index;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import muster.hub.index.judge.QuerySource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reads that have many records to judge from holding up any other. They give up their
 * turns, and go on one at a time in slices. {@code VerdictCache} carries each slice's work to the
 * next, and to all others who read that key. Thread-safe.
 */
final class LongReads {
  /** Enough to judge 8,192 records, which takes about a tenth of a second. */
  static final long FIRST_SLICE_WORK = 1 << 18;

  private final AnswerPlaces places = new AnswerPlaces();
  private final Lock lane = new ReentrantLock(true);
  private final Supplier<? extends QueryIndex.Loan> lendTurn;

  LongReads(Supplier<? extends QueryIndex.Loan> lendTurn) {
    this.lendTurn = lendTurn;
  }

  /**
   * Runs a read until it ends within its slice. Slices grow, so it ends even if nothing is kept.
   *
   * @param read given how much work it may do
   */
  <T> @Nullable T run(LongFunction<@Nullable T> read) {
    try {
      return read.apply(FIRST_SLICE_WORK);
    } catch (QuerySource.SliceEnded _) {
      try (var place = places.place();
          var _ = lendTurn.get()) {
        return inSlices(read, place);
      } catch (InterruptedException _) {
        throw new IndexBehindException("the read was given up");
      }
    }
  }

  private <T> @Nullable T inSlices(LongFunction<@Nullable T> read, AnswerPlaces.Place place)
      throws InterruptedException {
    for (long work = FIRST_SLICE_WORK; ; work += work / 8) {
      Caller.await(place::take);
      lane.lock();
      try {
        return read.apply(work);
      } catch (QuerySource.SliceEnded _) {
        // The next slice finds what this one has judged.
        place.close();
      } finally {
        lane.unlock();
      }
    }
  }
}
