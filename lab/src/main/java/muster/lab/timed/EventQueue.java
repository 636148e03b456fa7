package muster.lab.timed;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is to happen in a simulation, as a binary heap. Ties go in the order in which they were
 * added.
 */
public final class EventQueue {
  static final long NEVER = Long.MAX_VALUE;

  private long[] times = new long[16];
  private long[] orders = new long[16];
  private @Nullable Runnable[] actions = new Runnable[16];
  private int size;
  private long added;

  public long firstNanos() {
    return size == 0 ? NEVER : times[0];
  }

  public void add(long nanos, Runnable action) {
    if (size == times.length) {
      times = Arrays.copyOf(times, 2 * size);
      orders = Arrays.copyOf(orders, 2 * size);
      actions = Arrays.copyOf(actions, 2 * size);
    }
    int hole = size++;
    while (hole > 0 && times[(hole - 1) / 2] > nanos) {
      move((hole - 1) / 2, hole);
      hole = (hole - 1) / 2;
    }
    times[hole] = nanos;
    orders[hole] = added++;
    actions[hole] = action;
  }

  public Runnable removeFirst() {
    Runnable first = Objects.requireNonNull(actions[0]);
    int last = --size;
    int hole = 0;
    for (int child = 1; child < last; child = 2 * hole + 1) {
      if (child + 1 < last && precedes(child + 1, child)) {
        child++;
      }
      if (precedes(last, child)) {
        break;
      }
      move(child, hole);
      hole = child;
    }
    move(last, hole);
    actions[last] = null;
    return first;
  }

  private boolean precedes(int one, int other) {
    return times[one] < times[other] || (times[one] == times[other] && orders[one] < orders[other]);
  }

  private void move(int from, int to) {
    times[to] = times[from];
    orders[to] = orders[from];
    actions[to] = actions[from];
  }
}
