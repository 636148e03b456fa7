package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import muster.transport.circuit.Outgoing;
import muster.transport.flow.LinkState;

/**
 * Gets this hub's live records to the others. It sends as many copies as fit its share of its own
 * uplink, and has those who get them pass them on to the rest, in proportion to their room. A large
 * message goes in chunks by different ways, so a thin hub sends each byte once. A hub that takes no
 * pushes may be a helper, which passes chunks on and keeps nothing.
 */
final class Broadcaster {

  /** A relay forwards a chunk only once it is whole, and then to many hubs in turn. */
  private static final int MIN_CHUNK_BYTES = 8 << 10;

  /** Links that carry a fast stream pass larger ones as soon, and fewer relays are waited for. */
  private static final double CHUNK_SECONDS = 1.5e-3;

  private static final int MAX_CHUNK_BYTES = 28 << 10;

  /** A chunk gets parity if so many hubs would share the delay of a loss. */
  private static final int GUARDED_FROM_HUBS = 4;

  private record Draw(Neighbour relay, boolean helper, double weight, double rank) {}

  private final RandomGenerator random;
  private final CopyBudget budget;
  private final Handovers handovers = new Handovers();
  private final Bottleneck bottleneck = new Bottleneck();
  private final RelayWeights weights = new RelayWeights();
  private int chunkBytes = MIN_CHUNK_BYTES;
  private int serial;

  Broadcaster(double uplinkBytesPerSecond, RandomGenerator random, long nowMicros) {
    this.random = random;
    this.budget = new CopyBudget(uplinkBytesPerSecond, nowMicros / 1000);
    this.serial = random.nextInt();
  }

  void follow(Mesh.Advice advice) {
    weights.follow(advice);
    budget.setSavers(advice.savers());
  }

  void send(int self, byte[] message, List<Neighbour> targets, int hurried, long nowMicros) {
    if (targets.isEmpty()) {
      return;
    }
    List<Neighbour> far = bottleneck.sharers(targets);
    List<Neighbour> near = new ArrayList<>(targets);
    near.removeAll(far);
    List<Neighbour> helpers = new ArrayList<>(weights.pullers());
    helpers.removeAll(targets);
    helpers.removeAll(bottleneck.sharers(helpers));
    int farCopies = Math.min(1, far.size());
    // What no save waits for takes the least of this hub's uplink: one copy, with no parity.
    int copies =
        hurried == 0 ? 1 : budget.take(message.length, near.size(), farCopies, nowMicros / 1000);
    int count =
        copies == targets.size()
            ? 1
            : Math.min(Chunk.MAX_COUNT, Math.ceilDiv(message.length, chunkBytes));
    serial++;
    for (int index = 0; index < count; index++) {
      int from = (int) ((long) message.length * index / count);
      int to = (int) ((long) message.length * (index + 1) / count);
      ByteBuffer payload = ByteBuffer.wrap(message).slice(from, to - from);
      Chunk chunk = new Chunk(self, serial, index, count, List.of(), payload);
      deal(chunk, far, List.of(), farCopies, Math.min(farCopies, hurried), nowMicros);
      deal(chunk, near, helpers, copies, hurried, nowMicros);
    }
  }

  /** As {@link RelayWeights#shortage}. */
  double shortage() {
    return weights.shortage();
  }

  void confirmed(int chunkId, Neighbour hub) {
    handovers.confirmed(chunkId, hub);
  }

  /**
   * Follows the links, and gives what a relay has not passed on to one of the hubs that lack it.
   */
  void tick(
      LinkState links,
      double streamBytesPerSecond,
      AverageLag lag,
      List<Neighbour> answering,
      long nowMicros) {
    weights.review(links, answering, nowMicros);
    long strainMillis = lag.asWaitMillis(weights.usualLagMillis());
    budget.follow(links, streamBytesPerSecond, strainMillis, nowMicros / 1000);
    chunkBytes =
        Math.clamp((long) (CHUNK_SECONDS * streamBytesPerSecond), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    bottleneck.review(answering, nowMicros);
    for (Handovers.Handover failed : handovers.takeFailed(nowMicros)) {
      failed.relay.failed(nowMicros);
      deal(failed.chunk, failed.waiting, List.of(), 1, 1, nowMicros);
    }
  }

  /** Copies after the first {@code hurried} may wait to share a packet. */
  static void sendPlain(
      Chunk chunk, List<Neighbour> targets, List<Neighbour> except, int hurried, long nowMicros) {
    if (except.containsAll(targets)) {
      return;
    }
    byte[] bytes = chunk.encode(List.of());
    for (int index = 0; index < targets.size(); index++) {
      if (except.contains(targets.get(index))) {
        continue;
      }
      Outgoing sent = targets.get(index).send(chunk, bytes, false, nowMicros);
      if (index >= hurried) {
        sent.allowDelay();
      }
    }
  }

  private void deal(
      Chunk chunk,
      List<Neighbour> targets,
      List<Neighbour> helpers,
      int copies,
      int hurried,
      long nowMicros) {
    if (copies >= targets.size()) {
      sendPlain(chunk, targets, List.of(), hurried, nowMicros);
      return;
    }
    if (budget.savesInOneHop(copies)) {
      List<Neighbour> rest = targets.subList(copies, targets.size());
      int relays = Math.clamp(rest.size() / GUARDED_FROM_HUBS, 1, CopyBudget.MAX_RELAYS);
      List<Neighbour> firstHand = targets.subList(0, copies);
      List<Neighbour> used =
          share(
              chunk, draw(firstHand, helpers, nowMicros).subList(0, relays), rest, true, nowMicros);
      sendPlain(chunk, firstHand, used, hurried, nowMicros);
    } else {
      List<Draw> draws = draw(targets, helpers, nowMicros);
      List<Draw> relays = draws.subList(0, copies);
      List<Neighbour> rest = targetsOf(draws.subList(copies, draws.size()));
      List<Neighbour> used = share(chunk, relays, rest, hurried > 0, nowMicros);
      sendPlain(chunk, targetsOf(relays), used, copies, nowMicros);
    }
  }

  private static List<Neighbour> targetsOf(List<Draw> draws) {
    return draws.stream().filter(draw -> !draw.helper()).map(Draw::relay).toList();
  }

  /** Puts hubs in a random order, in which those with more room tend to come first. */
  private List<Draw> draw(List<Neighbour> targets, List<Neighbour> helpers, long nowMicros) {
    List<Draw> draws = new ArrayList<>(targets.size() + helpers.size());
    targets.forEach(hub -> draws.add(draw(hub, false, nowMicros)));
    helpers.forEach(hub -> draws.add(draw(hub, true, nowMicros)));
    draws.sort(Comparator.comparingDouble(Draw::rank));
    return draws;
  }

  private Draw draw(Neighbour hub, boolean helper, long nowMicros) {
    double weight = weights.of(hub, nowMicros);
    return new Draw(hub, helper, weight, random.nextExponential() / weight);
  }

  /** Shares the other hubs among the relays by their room, and returns the relays that got any. */
  private List<Neighbour> share(
      Chunk chunk, List<Draw> relays, List<Neighbour> others, boolean hurried, long nowMicros) {
    List<Neighbour> rest = new ArrayList<>(others);
    Collections.shuffle(rest, random);
    double total = relays.stream().mapToDouble(Draw::weight).sum();
    double share = random.nextDouble() / rest.size();
    int dealt = 0;
    List<Neighbour> used = new ArrayList<>(relays.size());
    for (Draw draw : relays) {
      share += draw.weight() / total;
      int upTo =
          draw.equals(relays.getLast())
              ? rest.size()
              : Math.min(rest.size(), (int) (share * rest.size()));
      if (upTo > dealt) {
        used.add(draw.relay());
        handOver(chunk, draw, rest.subList(dealt, upTo), hurried, nowMicros);
      }
      dealt = upTo;
    }
    return used;
  }

  private void handOver(
      Chunk chunk, Draw draw, List<Neighbour> onward, boolean hurried, long nowMicros) {
    List<Integer> hubs = new ArrayList<>(onward.size() + 1);
    onward.forEach(hub -> hubs.add(hub.hub));
    if (draw.helper()) {
      hubs.add(Chunk.NOT_FOR_RECEIVER);
    }
    Neighbour relay = draw.relay();
    byte[] bytes = chunk.encode(hubs);
    Outgoing sent =
        relay.send(chunk, bytes, hurried && onward.size() >= GUARDED_FROM_HUBS, nowMicros);
    handovers.watch(new Handovers.Handover(relay, sent, chunk, onward, nowMicros));
  }
}
