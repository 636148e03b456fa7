package muster.cli.serve;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import muster.api.ApiJson;
import muster.cli.read.DecisionText;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.outbox.IdInUseException;
import muster.proof.roster.Erasures;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of the last minutes, by their requests' ids, so that a request which is sent again
 * gets the first one's verdict. Past that, a ref still takes its stock only once. Thread-safe.
 */
final class RecentDecisions {
  /** An older go is too stale to show as the answer to a request. */
  static final Duration LIFE = Duration.ofMinutes(10);

  /** With more than this in ids and rulings, it refuses a new id sooner than forget one. */
  static final long MAX_CHARS = 16 << 20;

  /** It has no proof, which may be large. The records {@code [from, to)} are queued. */
  record Made(Terms terms, String json, Erasures known, Instant time, long from, long to) {}

  interface Deciding {
    Dispatcher.Recorded decide() throws IOException;
  }

  private final SequencedMap<String, Made> made = new LinkedHashMap<>();
  private final Set<String> underWay = new HashSet<>();
  private final InstantSource clock;
  private final Supplier<Erasures> erasures;
  private long chars;

  RecentDecisions(InstantSource clock, Supplier<Erasures> erasures) {
    this.clock = clock;
    this.erasures = erasures;
  }

  /** Decides, unless a request with that id has. It waits for one that is under way. */
  Made once(@Nullable String id, Terms terms, Deciding deciding) throws IOException {
    if (id == null) {
      return decide(terms, deciding);
    }
    Made first = claim(id);
    if (first != null) {
      if (!first.terms.equals(terms)) {
        throw new IdInUseException("Another request had that id. Nothing was written.");
      }
      return first;
    }
    Made fresh = null;
    try {
      fresh = decide(terms, deciding);
      return fresh;
    } finally {
      release(id, fresh);
    }
  }

  /** Null does not show that no such decision was made. It waits for one that is under way. */
  synchronized @Nullable Made find(String id) throws IOException {
    try {
      while (underWay.contains(id)) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The unit is stopping.");
    }
    while (!made.isEmpty() && isOld(made.firstEntry().getValue())) {
      Map.Entry<String, Made> old = made.pollFirstEntry();
      chars -= old.getKey().length() + old.getValue().json.length();
    }
    return made.get(id);
  }

  /** What was read is left out once anything has been erased since, as that may have been. */
  ObjectNode ruling(Made one) {
    ObjectNode ruling = (ObjectNode) ApiJson.valueOf(one.json);
    if (!one.known.equals(erasures.get())) {
      List.of("results", "overruled", "denied").forEach(ruling::putArray);
      ruling.findParents("why").forEach(unmet -> ((ObjectNode) unmet).put("why", ""));
    }
    return ruling;
  }

  /** The earlier decision, or else null, and the id is this thread's until it is released. */
  private synchronized @Nullable Made claim(String id) throws IOException {
    Made first = find(id);
    if (first == null && chars > MAX_CHARS) {
      throw new IOException(
          "This unit can remember no more ids just now. Nothing was decided. Try again later.");
    } else if (first == null) {
      underWay.add(id);
    }
    return first;
  }

  private synchronized void release(String id, @Nullable Made fresh) {
    if (fresh != null) {
      made.put(id, fresh);
      chars += id.length() + fresh.json.length();
    }
    underWay.remove(id);
    notifyAll();
  }

  private Made decide(Terms terms, Deciding deciding) throws IOException {
    Erasures known = erasures.get();
    Dispatcher.Recorded recorded = deciding.decide();
    String json = DecisionText.json(recorded.ruling()).toString();
    return new Made(terms, json, known, clock.instant(), recorded.from(), recorded.to());
  }

  private boolean isOld(Made one) {
    return Duration.between(one.time, clock.instant()).abs().compareTo(LIFE) >= 0;
  }
}
