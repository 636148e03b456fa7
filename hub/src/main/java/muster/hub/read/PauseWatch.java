package muster.hub.read;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.protocol.Moment;
import org.jspecify.annotations.Nullable;

/**
 * Notices time that the hub's own clocks have missed, as both may while a virtual machine is
 * paused. It compares them with the machine's other clocks, of which one may have run on.
 */
public final class PauseWatch implements AutoCloseable {
  /** The hardware clock counts whole seconds. */
  private static final long LEAST_PAUSE_MILLIS = 2_000;

  /** Evidence that came between a pause and its discovery is taken to be from before it. */
  private static final long LOOK_EVERY_NANOS = 250_000_000;

  /** A clock that is slow to read takes at most one part in this many of the time. */
  private static final long REST_FOR_EACH_LOOK = 20;

  private static final long MAX_REST_NANOS = 20_000_000;
  private static final int MAX_PAUSES = 64;

  /** One of the machine's other clocks. */
  public interface OuterClock {
    /** From any fixed moment; null if it cannot be read. */
    @Nullable Long millis();
  }

  private record Pause(long foundAtNanos, long millis) {}

  private final Supplier<Moment> hubClock;
  private final LongSupplier runningNanos;
  private final List<OuterClock> clocks;

  /** By clock, how far ahead of the running time it was when last read. */
  private final Map<Integer, Long> leadMillis = new HashMap<>();

  private final Deque<Pause> pauses = new ArrayDeque<>();
  private long restsUntilNanos;
  private volatile boolean closed;

  /** {@code runningNanos} is the monotonic clock of the machine that has those other clocks. */
  public PauseWatch(Supplier<Moment> hubClock, LongSupplier runningNanos, List<OuterClock> clocks) {
    this.hubClock = hubClock;
    this.runningNanos = runningNanos;
    this.clocks = List.copyOf(clocks);
    this.restsUntilNanos = runningNanos.getAsLong();
    look();
  }

  /** Watches Linux's hardware clock and its time since boot, where they can be read. */
  public static PauseWatch ofThisMachine(Supplier<Moment> hubClock) {
    List<OuterClock> clocks =
        Stream.of("/sys/class/rtc/rtc0/since_epoch", "/proc/uptime")
            .map(Path::of)
            .filter(Files::isReadable)
            .map(PauseWatch::secondsIn)
            .toList();
    PauseWatch watch = new PauseWatch(hubClock, System::nanoTime, clocks);
    Thread.ofVirtual()
        .name("pause-watch")
        .start(() -> {
          while (!watch.closed) {
            LockSupport.parkNanos(LOOK_EVERY_NANOS);
            watch.look();
          }
        });
    return watch;
  }

  /** The clock whose seconds that file starts with. */
  static OuterClock secondsIn(Path file) {
    return () -> {
      try {
        return (long) (1_000 * Double.parseDouble(Files.readString(file).strip().split(" ", 2)[0]));
      } catch (IOException | NumberFormatException _) {
        return null;
      }
    };
  }

  /** What {@code now} would be, had the monotonic clock missed no time since {@code earlier}. */
  synchronized Moment corrected(Moment now, @Nullable Moment earlier) {
    look();
    long missedMillis = 0;
    for (Pause pause : pauses) {
      if (earlier != null && pause.foundAtNanos() - earlier.monotonicNanos() >= 0) {
        missedMillis += pause.millis();
      }
    }
    return new Moment(now.monotonicNanos() + missedMillis * 1_000_000, now.wallMillis());
  }

  private synchronized void look() {
    long startNanos = runningNanos.getAsLong();
    if (startNanos - restsUntilNanos < 0) {
      return;
    }
    long missedMillis = 0;
    for (int i = 0; i < clocks.size(); i++) {
      long beforeNanos = runningNanos.getAsLong();
      Long millis = clocks.get(i).millis();
      long afterNanos = runningNanos.getAsLong();
      // A thread that was held up while it read has not seen both clocks at one time.
      if (millis != null && afterNanos - beforeNanos < LOOK_EVERY_NANOS) {
        long lead = millis - afterNanos / 1_000_000;
        Long before = leadMillis.put(i, lead);
        missedMillis = Math.max(missedMillis, before == null ? 0 : lead - before);
      }
    }
    long endNanos = runningNanos.getAsLong();
    restsUntilNanos =
        endNanos + Math.min(REST_FOR_EACH_LOOK * (endNanos - startNanos), MAX_REST_NANOS);
    if (missedMillis >= LEAST_PAUSE_MILLIS) {
      note(missedMillis);
    }
  }

  private void note(long millis) {
    // The two oldest become one, which can only make evidence seem older.
    if (pauses.size() == MAX_PAUSES) {
      Pause oldest = pauses.removeFirst();
      Pause next = pauses.removeFirst();
      pauses.addFirst(new Pause(next.foundAtNanos(), oldest.millis() + next.millis()));
    }
    pauses.add(new Pause(hubClock.get().monotonicNanos(), millis));
  }

  @Override
  public void close() {
    closed = true;
  }
}
