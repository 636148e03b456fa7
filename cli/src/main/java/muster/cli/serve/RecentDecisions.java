package muster.cli.serve;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import muster.cli.read.DecisionText;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.outbox.IdInUseException;
import muster.proof.cache.BoundedCache;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of the last minutes, by their requests' ids, so that a request which is sent again
 * gets the first one's verdict. Past that, a ref still takes its stock only once. Thread-safe.
 */
final class RecentDecisions {
  /** An older go is too stale to show as the answer to a request. */
  static final Duration LIFE = Duration.ofMinutes(10);

  private static final int MAX_KEPT = 256;

  /** It has no proof, which may be large. The records {@code [from, to)} are queued. */
  record Made(Terms terms, ObjectNode ruling, Instant time, long from, long to) {}

  interface Deciding {
    Dispatcher.Recorded decide() throws IOException;
  }

  /** Its lock is held while its request is decided. */
  private static final class Slot {
    @Nullable Made made;
  }

  private final BoundedCache<String, Slot> slots = new BoundedCache<>(MAX_KEPT);
  private final InstantSource clock;

  RecentDecisions(InstantSource clock) {
    this.clock = clock;
  }

  /** Decides, unless a request with that id has. It waits for one that is under way. */
  Made once(@Nullable String id, Terms terms, Deciding deciding) throws IOException {
    Slot slot = id == null ? new Slot() : slotOf(id);
    synchronized (slot) {
      Made made = recentIn(slot);
      if (made == null) {
        Dispatcher.Recorded recorded = deciding.decide();
        ObjectNode ruling = DecisionText.json(recorded.ruling());
        made = new Made(terms, ruling, clock.instant(), recorded.from(), recorded.to());
        slot.made = made;
      } else if (!made.terms.equals(terms)) {
        throw new IdInUseException("Another request had that id. Nothing was written.");
      }
      return made;
    }
  }

  /** Null does not show that no such decision was made. */
  @Nullable Made find(String id) {
    Slot slot = slots.get(id);
    return slot == null ? null : recentIn(slot);
  }

  private synchronized Slot slotOf(String id) {
    return slots.get(id, Slot::new);
  }

  private @Nullable Made recentIn(Slot slot) {
    synchronized (slot) {
      Made made = slot.made;
      return made != null && Duration.between(made.time, clock.instant()).abs().compareTo(LIFE) < 0
          ? made
          : null;
    }
  }
}
