package muster.lab.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import muster.lab.history.HistoryFile;
import muster.lab.history.Observation;
import org.jspecify.annotations.Nullable;

/**
 * Takes observations from any thread without blocking, and syncs them to the history each second.
 */
final class Recorder implements ObservationSink {
  private static final long SYNC_EVERY_MILLIS = 1_000;

  /** Holds about a second's worth, since it is emptied that often. */
  private final Queue<Observation> waiting = new ConcurrentLinkedQueue<>();

  private final Semaphore syncWanted = new Semaphore(0);
  private volatile @Nullable RunClock clock;
  private volatile boolean finished;

  void start(RunClock started) {
    clock = started;
  }

  @Override
  public long nowMillis() {
    RunClock known = clock;
    return known == null ? -1 : Math.max(-1, known.nowMillis());
  }

  @Override
  public void add(Observation observation) {
    waiting.add(observation);
    if (observation instanceof Observation.Began) {
      // Without it, a power cut would leave hubs with records that the checker cannot place.
      syncWanted.release();
    }
  }

  /** Returns once {@link #finish} has been called and everything is synced. */
  void writeTo(HistoryFile file) throws IOException, InterruptedException {
    for (boolean last = false; !last; ) {
      if (syncWanted.tryAcquire(SYNC_EVERY_MILLIS, TimeUnit.MILLISECONDS)) {
        syncWanted.drainPermits();
      }
      last = finished;
      waiting.add(new Observation.Alive(nowMillis(), last));
      List<Observation> chunk = new ArrayList<>();
      for (Observation next = waiting.poll(); next != null; next = waiting.poll()) {
        chunk.add(next);
      }
      file.append(chunk);
    }
  }

  void finish() {
    finished = true;
    syncWanted.release();
  }
}
