package muster.lab.lean;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A timer that is cheap to put off, which a unit does after nearly every packet. */
final class LoopTimer {
  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Runnable task;
  private long dueAtMicros = NEVER;
  private long scheduledAtMicros = NEVER;
  private @Nullable Future<?> scheduled;

  LoopTimer(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  static long nowMicros() {
    return System.nanoTime() / 1_000;
  }

  /** In place of any earlier setting. */
  void set(long atMicros) {
    dueAtMicros = atMicros;
    if (atMicros < scheduledAtMicros) {
      unschedule();
      scheduledAtMicros = atMicros;
      scheduled = loop.schedule(this::ring, atMicros - nowMicros(), TimeUnit.MICROSECONDS);
    }
  }

  /** Unless it is set for sooner. */
  void setBy(long atMicros) {
    set(Math.min(atMicros, dueAtMicros));
  }

  void cancel() {
    dueAtMicros = NEVER;
    unschedule();
  }

  private void unschedule() {
    if (scheduled != null) {
      scheduled.cancel(false);
    }
    scheduled = null;
    scheduledAtMicros = NEVER;
  }

  private void ring() {
    scheduled = null;
    scheduledAtMicros = NEVER;
    if (dueAtMicros > nowMicros()) {
      set(dueAtMicros);
    } else {
      dueAtMicros = NEVER;
      task.run();
    }
  }
}
