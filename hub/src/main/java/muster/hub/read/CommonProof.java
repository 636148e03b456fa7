package muster.hub.read;

import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.protocol.Moment;
import org.jspecify.annotations.Nullable;

/**
 * The proof that ordinary reads have in common. While reads keep coming none of them waits: the
 * next proof is built in the background, and takes over once the index can answer at it.
 */
final class CommonProof implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CommonProof.class.getName());

  /** After this many intervals with no read, the next one waits for a new proof. */
  private static final int QUIET_INTERVALS = 4;

  private final ProofService desk;
  private final Supplier<Moment> clock;
  private final Consumer<SharedProof> awaitIndexed;
  private @Nullable SharedProof proof;
  private Moment adoptedAt;
  private long readsSinceAdopted;
  private @Nullable Thread renewal;

  /** {@code awaitIndexed} returns once the index reflects a proof, or is not worth waiting for. */
  CommonProof(ProofService desk, Supplier<Moment> clock, Consumer<SharedProof> awaitIndexed) {
    this.desk = desk;
    this.clock = clock;
    this.awaitIndexed = awaitIndexed;
    this.adoptedAt = clock.get();
  }

  SharedProof get() throws InterruptedException {
    SharedProof usable = usable();
    if (usable == null) {
      usable = desk.newest();
      adopt(usable);
    }
    return usable;
  }

  /** Must be told of every current proof that a reader gets, so that no later one gets less. */
  synchronized void adopt(SharedProof next) {
    if (proof == null || next.isNewerThan(proof)) {
      proof = next;
      adoptedAt = clock.get();
      readsSinceAdopted = 0;
    }
  }

  private synchronized @Nullable SharedProof usable() {
    Moment now = clock.get();
    if (proof == null || desk.isSpent(proof, now)) {
      return null;
    }
    // Readers of a hot key share its answer for as long as they share the proof, so each read
    // keeps the proof a millisecond longer.
    long earnedMillis = Math.min(++readsSinceAdopted, BuildPace.MAX_MILLIS);
    if (renewal != null || desk.isNew(proof, now) || now.millisSince(adoptedAt) < earnedMillis) {
      return proof;
    }
    long quietMillis =
        Math.min(desk.quietMillis(), earnedMillis + QUIET_INTERVALS * desk.intervalMillis());
    if (now.millisSince(adoptedAt) >= quietMillis) {
      return null;
    }
    renewal = Thread.ofVirtual().name("next-proof").start(this::renew);
    return proof;
  }

  private void renew() {
    try {
      SharedProof next = desk.newest();
      awaitIndexed.accept(next);
      adopt(next);
    } catch (InterruptedException _) {
      // The hub is stopping.
    } catch (RuntimeException e) {
      LOG.log(System.Logger.Level.ERROR, "The next proof could not be made ready", e);
    } finally {
      synchronized (this) {
        renewal = null;
      }
    }
  }

  /** Returns once nothing is waiting for the desk or the index. */
  @Override
  public void close() {
    Thread running;
    synchronized (this) {
      running = renewal;
    }
    if (running != null) {
      running.interrupt();
      try {
        running.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
