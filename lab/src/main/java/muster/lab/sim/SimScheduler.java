package muster.lab.sim;

import muster.lab.timed.EventQueue;

/** Simulated time, and what is to happen in it. Ties go in the order in which they were added. */
final class SimScheduler {

  private final EventQueue events = new EventQueue();
  private long nowMicros;

  long micros() {
    return nowMicros;
  }

  long millis() {
    return nowMicros / 1000;
  }

  void at(long micros, Runnable action) {
    events.add(1_000 * Math.max(micros, nowMicros), action);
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
    while (events.firstNanos() <= 1_000 * untilMicros) {
      nowMicros = events.firstNanos() / 1_000;
      events.removeFirst().run();
    }
    nowMicros = untilMicros;
  }
}
