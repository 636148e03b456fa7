package muster.lab.sim;

import java.util.PriorityQueue;

/** Simulated time, and what is to happen in it. Ties go in the order in which they were added. */
final class SimScheduler {
  private record Item(long atMicros, long order, Runnable action) implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      int byTime = Long.compare(atMicros, other.atMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Item> items = new PriorityQueue<>();
  private long nowMicros;
  private long added;

  long micros() {
    return nowMicros;
  }

  long millis() {
    return nowMicros / 1000;
  }

  void at(long micros, Runnable action) {
    items.add(new Item(Math.max(micros, nowMicros), added++, action));
  }

  void after(long millis, Runnable action) {
    at(nowMicros + millis * 1000, action);
  }

  void every(long millis, Runnable action) {
    after(
        millis,
        () -> {
          action.run();
          every(millis, action);
        });
  }

  void runFor(long millis) {
    long untilMicros = nowMicros + millis * 1000;
    while (!items.isEmpty() && items.element().atMicros() <= untilMicros) {
      Item item = items.remove();
      nowMicros = item.atMicros();
      item.action().run();
    }
    nowMicros = untilMicros;
  }
}
