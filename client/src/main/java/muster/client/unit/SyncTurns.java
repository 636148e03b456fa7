package muster.client.unit;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets only a few units sync at once. With hundreds, a disk takes no more syncs in a second, and
 * every other program's writes queue behind them all. A unit that waits here gathers more records
 * for its turn. journal/cost-of-a-unit.md has the figures.
 */
final class SyncTurns {
  static final SyncTurns OF_PROCESS = new SyncTurns(24, Duration.ofMillis(500));

  private final Semaphore turns;
  private final Duration patience;

  /** After {@code patience} a unit goes ahead, since the others may be on a disk that hangs. */
  SyncTurns(int atOnce, Duration patience) {
    this.turns = new Semaphore(atOnce, true);
    this.patience = patience;
  }

  void run(Runnable sync) {
    boolean inTurn = await();
    try {
      sync.run();
    } finally {
      if (inTurn) {
        turns.release();
      }
    }
  }

  private boolean await() {
    try {
      return turns.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      // Syncing early does no harm.
      return false;
    }
  }
}
