package muster.protocol.runner;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a hub's loop does what waits for it. While it keeps up, that is as it came, so
 * that it takes from its units no faster than it does the rest. Once it is far behind, each kind
 * waits in proportion to its patience (Kleinrock's delay-dependent priority). So its units' records
 * are still saved, it steers by recent news, and no kind waits for ever. journal/a-starved-hub.md
 * and order-on-full-cores.md have the trials.
 */
public final class WorkOrder {
  /** For so long the order is kept, since an inventory may list the records before it. */
  private static final long FAR_NANOS = 250_000_000;

  /** What a task is for. */
  public enum Kind {
    /** A unit's message, or the news that the disk has synced. */
    ACCEPTING(1),
    /** Receipts, inventories, requests and timers. */
    STEERING(2),
    /** The records of other hubs' units. */
    RECORDS(32);

    private final int patience;

    Kind(int patience) {
      this.patience = patience;
    }

    /** A bundle with no records asks for receipts for those before it, and stays behind them. */
    public static Kind ofPeers(Message message) {
      return message instanceof PeerMessage.Bundle || message.carriesRecords() ? RECORDS : STEERING;
    }
  }

  /** What waits for the loop. */
  public record Task(Kind kind, long sinceNanos, Runnable work) {}

  private record Placed(Task task, long place) {}

  private final Queue<Placed> accepting = new ArrayDeque<>();
  private final Queue<Placed> steering = new ArrayDeque<>();
  private final Queue<Placed> records = new ArrayDeque<>();
  private final LongConsumer farBehind;
  private long places;

  /**
   * @param farBehind is told by how many microseconds, with each task while that lasts
   */
  public WorkOrder(LongConsumer farBehind) {
    this.farBehind = farBehind;
  }

  public void add(Task task) {
    Queue<Placed> queue =
        switch (task.kind) {
          case ACCEPTING -> accepting;
          case STEERING -> steering;
          case RECORDS -> records;
        };
    queue.add(new Placed(task, places++));
  }

  /** Takes the task whose turn it is, if any waits. */
  public @Nullable Runnable next(long nowNanos) {
    Queue<Placed> oldest = placeOf(steering) < placeOf(records) ? steering : records;
    Queue<Placed> next = placeOf(accepting) < placeOf(oldest) ? accepting : oldest;
    long behindNanos = waitNanos(oldest, nowNanos);
    if (behindNanos > FAR_NANOS) {
      farBehind.accept(behindNanos / 1000);
      next = accepting.isEmpty() ? oldest : accepting;
      if (waitNanos(steering, nowNanos) > FAR_NANOS) {
        next = moreDue(next, steering, nowNanos);
      }
      next = moreDue(next, records, nowNanos);
    }
    return next.isEmpty() ? null : next.remove().task.work;
  }

  private static Queue<Placed> moreDue(Queue<Placed> one, Queue<Placed> other, long nowNanos) {
    return dueness(other, nowNanos) > dueness(one, nowNanos) ? other : one;
  }

  private static long dueness(Queue<Placed> queue, long nowNanos) {
    return queue.isEmpty() ? 0 : waitNanos(queue, nowNanos) / queue.element().task.kind.patience;
  }

  private static long waitNanos(Queue<Placed> queue, long nowNanos) {
    return queue.isEmpty() ? 0 : nowNanos - queue.element().task.sinceNanos;
  }

  private static long placeOf(Queue<Placed> queue) {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().place;
  }
}
