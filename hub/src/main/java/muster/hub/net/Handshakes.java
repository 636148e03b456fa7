package muster.hub.net;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Orders the slow steps of TLS handshakes so that they get finished, however many are waiting.
 * Those under way go first, and then the newest arrival. Taken in order of arrival, a crowd would
 * each get a first step just as they gave up, and none a second. It holds one step for each open
 * connection at most.
 *
 * <p>Nothing is saved until hubs have links, so theirs do not wait behind a crowd of units. Anyone
 * can claim to be a hub, so they get no more than every second step.
 */
final class Handshakes {
  private static final class Line {
    final SequencedMap<Handshake, Runnable> underWay = new LinkedHashMap<>();
    final SequencedMap<Handshake, Runnable> arrivals = new LinkedHashMap<>();

    boolean isEmpty() {
      return underWay.isEmpty() && arrivals.isEmpty();
    }

    Map.@Nullable Entry<Handshake, Runnable> poll() {
      return underWay.isEmpty() ? arrivals.pollLastEntry() : underWay.pollFirstEntry();
    }
  }

  private final Executor worker;
  private final Line hubs = new Line();
  private final Line others = new Line();
  private boolean hubWentLast;

  Handshakes(Executor worker) {
    this.worker = worker;
  }

  /** A connection that this hub has dialled is under way from the start. */
  Handshake open(boolean dialled) {
    return new Handshake(dialled);
  }

  private void runNext() {
    Map.Entry<Handshake, Runnable> next;
    synchronized (this) {
      hubWentLast = others.isEmpty() || (!hubWentLast && !hubs.isEmpty());
      next = (hubWentLast ? hubs : others).poll();
    }
    if (next != null) {
      next.getValue().run();
    }
  }

  /** Takes the steps of one connection, which gives the next only once the last has run. */
  final class Handshake implements Executor {
    private boolean begun;
    private Line line;

    private Handshake(boolean dialled) {
      this.begun = dialled;
      this.line = dialled ? hubs : others;
    }

    /** The caller says that it is a hub. Call this before the first step. */
    void claimedByHub() {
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
    void abandon() {
      synchronized (Handshakes.this) {
        line.underWay.remove(this);
        line.arrivals.remove(this);
      }
    }
  }
}
