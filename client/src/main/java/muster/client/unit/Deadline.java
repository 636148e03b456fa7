package muster.client.unit;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import muster.io.os.RunningClock;

/** The end of a wait that is made of several. */
record Deadline(long startNanos, Duration timeout) {
  static Deadline after(Duration timeout) {
    return new Deadline(RunningClock.PROCESS.nanos(), timeout);
  }

  /** It is never negative. */
  Duration left() {
    Duration left = timeout.minusNanos(RunningClock.PROCESS.nanos() - startNanos);
    return left.isNegative() ? Duration.ZERO : left;
  }

  /** What is left, but no more than that. */
  Duration leftUpTo(Duration most) {
    return Collections.min(List.of(left(), most));
  }

  boolean isOver() {
    return left().isZero();
  }
}
