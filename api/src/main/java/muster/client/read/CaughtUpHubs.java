package muster.client.read;

import java.util.HashMap;
import java.util.Map;

/**
 * Which hubs are known to hold every saved record that a reader has been shown. A hub does once it
 * has completed a fresh read that began after the last reply of any other hub. Thread-safe.
 *
 * @param <H> what names a hub
 */
final class CaughtUpHubs<H> {
  private final Map<H, Long> lastReplies = new HashMap<>();
  private final Map<H, Long> freshSince = new HashMap<>();
  private long replies;

  /** The present moment, for {@link #completedFreshRead}. */
  synchronized long now() {
    return replies;
  }

  synchronized void replied(H hub) {
    lastReplies.put(hub, ++replies);
  }

  synchronized void completedFreshRead(H hub, long begun) {
    freshSince.merge(hub, begun, Math::max);
  }

  synchronized boolean has(H hub) {
    Long since = freshSince.get(hub);
    return since != null
        && lastReplies.entrySet().stream()
            .allMatch(reply -> reply.getKey().equals(hub) || reply.getValue() <= since);
  }
}
