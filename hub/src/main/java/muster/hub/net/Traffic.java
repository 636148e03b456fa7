package muster.hub.net;

import java.util.concurrent.atomic.LongAdder;

/**
 * The messages that have gone between this hub and others since it started. Any thread may read it.
 */
public final class Traffic {
  final LongAdder messagesIn = new LongAdder();
  final LongAdder messagesOut = new LongAdder();

  Traffic() {}

  public long messagesReceived() {
    return messagesIn.sum();
  }

  /** A bundle counts once, however many hubs it goes to. */
  public long messagesSent() {
    return messagesOut.sum();
  }
}
