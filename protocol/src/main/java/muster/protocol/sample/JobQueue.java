package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Jobs that wait. The hubs that asked for them take turns, so that none can crowd out another. */
final class JobQueue {
  private static final int MAX_JOBS = 512;
  private static final int MAX_JOBS_OF_A_HUB = 128;

  private final SequencedMap<Integer, Deque<Runnable>> byHub = new LinkedHashMap<>();
  private int count;

  boolean isEmpty() {
    return count == 0;
  }

  /** False if too many wait. */
  boolean offer(int hub, Runnable job) {
    Deque<Runnable> own = byHub.get(hub);
    if (count == MAX_JOBS || (own != null && own.size() == MAX_JOBS_OF_A_HUB)) {
      return false;
    }
    count++;
    return byHub.computeIfAbsent(hub, _ -> new ArrayDeque<>()).add(job);
  }

  Runnable remove() {
    Map.Entry<Integer, Deque<Runnable>> next = byHub.pollFirstEntry();
    Runnable job = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      byHub.putLast(next.getKey(), next.getValue());
    }
    count--;
    return job;
  }
}
