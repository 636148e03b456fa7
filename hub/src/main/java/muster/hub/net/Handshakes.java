package muster.hub.net;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Orders the slow steps of TLS handshakes so that they get finished, however many are waiting.
 * Those under way go first, and then the newest arrival. Taken in order of arrival, a crowd would
 * each get a first step just as they gave up, and none a second. It holds one step for each open
 * connection at most.
 *
 * <p>Nothing is saved until hubs have links, so theirs do not wait behind a crowd of units. Anyone
 * can claim to be a hub, so they get no more than every second step.
 *
 * <p>Others begin a little apart, and further apart while the hub lags. A unit's handshake and its
 * backlog cost every hub some milliseconds, and the units that are connected already would wait
 * behind those of a whole crowd. journal/returning-crowds.md has the trials.
 */
public final class Handshakes {
  private static final int LEAST_GAP_MILLIS = 2;
  private static final int MOST_GAP_MILLIS = 10;

  /** Runs a task later, on any thread. */
  public interface Timer {
    void after(int millis, Runnable task);
  }

  private static final class Line {
    final SequencedMap<Handshake, Runnable> underWay = new LinkedHashMap<>();
    final SequencedMap<Handshake, Runnable> arrivals = new LinkedHashMap<>();
    boolean resting;

    boolean isReady() {
      return !underWay.isEmpty() || (!arrivals.isEmpty() && !resting);
    }

    Runnable take() {
      return (underWay.isEmpty() ? arrivals.pollLastEntry() : underWay.pollFirstEntry()).getValue();
    }
  }

  private final Executor worker;
  private final Timer timer;
  private final Line hubs = new Line();
  private final Line others = new Line();
  private boolean hubWentLast;
  private volatile int gapMillis = LEAST_GAP_MILLIS;

  public Handshakes(Executor worker, Timer timer) {
    this.worker = worker;
    this.timer = timer;
  }

  /** Says how far the hub's processor or disk is behind. */
  public void lags(int millis) {
    gapMillis = Math.min(LEAST_GAP_MILLIS + millis, MOST_GAP_MILLIS);
  }

  /** A connection that this hub has dialled is under way from the start. */
  public Handshake open(boolean dialled) {
    return new Handshake(dialled);
  }

  private void runNext() {
    Runnable step;
    synchronized (this) {
      if (!hubs.isReady() && !others.isReady()) {
        return;
      }
      hubWentLast = !others.isReady() || (!hubWentLast && hubs.isReady());
      if (!hubWentLast && others.underWay.isEmpty()) {
        others.resting = true;
        timer.after(gapMillis, this::endRest);
      }
      step = (hubWentLast ? hubs : others).take();
    }
    step.run();
  }

  private synchronized void endRest() {
    others.resting = false;
    if (others.isReady()) {
      worker.execute(this::runNext);
    }
  }

  /** Takes the steps of one connection, which gives the next only once the last has run. */
  public final class Handshake implements Executor {
    private boolean begun;
    private Line line;

    private Handshake(boolean dialled) {
      this.begun = dialled;
      this.line = dialled ? hubs : others;
    }

    /** The caller says that it is a hub. Call this before the first step. */
    public void claimedByHub() {
      line = hubs;
    }

    @Override
    public void execute(Runnable step) {
      synchronized (Handshakes.this) {
        (begun ? line.underWay : line.arrivals).put(this, step);
        begun = true;
      }
      worker.execute(Handshakes.this::runNext);
    }

    /** The connection has closed, so its step would be wasted. */
    public void abandon() {
      synchronized (Handshakes.this) {
        line.underWay.remove(this);
        line.arrivals.remove(this);
      }
    }
  }
}
