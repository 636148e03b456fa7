package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import muster.transport.circuit.Outgoing;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.LinkState;
import muster.transport.flow.TokenBucket;

/**
 * Gets this hub's live records to the others. It sends as many copies as fit its share of its own
 * uplink, and has those who get them pass them on to the rest, in proportion to their room. A large
 * message goes in chunks by different ways, so a thin hub sends each byte once.
 */
final class Broadcaster {
  /** The share of the uplink for own copies. The rest is for control, bursts and relaying. */
  private static final double OWN_SHARE = 0.45;

  /** Beyond a rate that costs little, they stay within this share of what every hub receives. */
  private static final double OWN_STREAMS = 1.3;

  private static final double CHEAP_BYTES_PER_SECOND = 12e6;

  /**
   * With more, the hubs that get a bundle second-hand would wait for what witnesses already list.
   */
  private static final int MAX_RELAYS = 6;

  /** Copies that would take the uplink longer than this are quicker through relays. */
  private static final long BURST_MILLIS = 100;

  /** A relay forwards a chunk only once it is whole, and then to many hubs in turn. */
  private static final int MIN_CHUNK_BYTES = 8 << 10;

  /** Links that carry a fast stream pass larger ones as soon, and fewer relays are waited for. */
  private static final double CHUNK_SECONDS = 1.5e-3;

  private static final int MAX_CHUNK_BYTES = 28 << 10;

  /** A chunk gets parity if so many hubs would share the delay of a loss. */
  private static final int GUARDED_FROM_HUBS = 4;

  /** A relay that is suspected, or seems to have stopped, is used only if there is no other. */
  private static final double LAST_RESORT = 1e-9;

  private record Draw(Neighbour relay, double weight, double rank) {}

  private final RandomGenerator random;
  private final TokenBucket ownCopies;
  private final Handovers handovers = new Handovers();
  private final Bottleneck bottleneck = new Bottleneck();
  private Set<Integer> suspects = Set.of();
  private long roundTripMicros;
  private int chunkBytes = MIN_CHUNK_BYTES;
  private int serial;

  Broadcaster(double uplinkBytesPerSecond, RandomGenerator random, long nowMicros) {
    this.random = random;
    this.ownCopies =
        new TokenBucket(OWN_SHARE * uplinkBytesPerSecond, BURST_MILLIS, nowMicros / 1000);
    this.serial = random.nextInt();
  }

  void setSuspects(Set<Integer> hubs) {
    suspects = hubs;
  }

  void send(int self, byte[] message, List<Neighbour> targets, long nowMicros) {
    if (targets.isEmpty()) {
      return;
    }
    List<Neighbour> far = bottleneck.sharers(targets);
    List<Neighbour> near = new ArrayList<>(targets);
    near.removeAll(far);
    int farCopies = Math.min(1, far.size());
    double affordable = ownCopies.balance(nowMicros / 1000) / message.length;
    int copies =
        affordable - farCopies >= near.size()
            ? near.size()
            : Math.clamp((long) affordable - farCopies, 1, MAX_RELAYS);
    // The copies that must go are not held against later messages.
    ownCopies.spend(
        Math.clamp(affordable, 0, copies + farCopies) * message.length, nowMicros / 1000);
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
      deal(chunk, far, farCopies, nowMicros);
      deal(chunk, near, copies, nowMicros);
    }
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
      long strainMillis,
      List<Neighbour> answering,
      long nowMicros) {
    double uplink = links.uplinkBytesPerSecond();
    // Beside far wider hubs, a thin one does better to keep its link clear.
    double width = Math.min(1, 2 * uplink / links.relaysRoomBytesPerSecond());
    ownCopies.setPerSecond(
        Math.min(
                OWN_SHARE * Math.sqrt(width) * uplink,
                Math.max(CHEAP_BYTES_PER_SECOND, OWN_STREAMS * streamBytesPerSecond))
            * Mesh.discount(links.own().sendWaitMillis() / 2 + strainMillis));
    chunkBytes =
        Math.clamp((long) (CHUNK_SECONDS * streamBytesPerSecond), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    long[] roundTrips =
        answering.stream().mapToLong(each -> each.circuit.roundTripMicros()).sorted().toArray();
    roundTripMicros = answering.isEmpty() ? 0 : roundTrips[roundTrips.length / 2];
    bottleneck.review(answering, nowMicros);
    for (Handovers.Handover failed : handovers.takeFailed(nowMicros)) {
      failed.relay.failed(nowMicros);
      deal(failed.chunk, failed.waiting, 1, nowMicros);
    }
  }

  static void sendPlain(Chunk chunk, List<Neighbour> targets, long nowMicros) {
    if (!targets.isEmpty()) {
      byte[] bytes = chunk.encode(List.of());
      targets.forEach(target -> enqueue(chunk, bytes, target, false, nowMicros));
    }
  }

  private static Outgoing enqueue(
      Chunk chunk, byte[] bytes, Neighbour to, boolean guarded, long nowMicros) {
    Outgoing sent = to.circuit.send(TrafficClass.LIVE, bytes, guarded, nowMicros);
    if (chunk.count() > 1 && chunk.isOfLargeMessage()) {
      // To drop one chunk would waste all the others.
      sent.keep();
    }
    return sent;
  }

  private void deal(Chunk chunk, List<Neighbour> targets, int copies, long nowMicros) {
    if (copies >= targets.size()) {
      sendPlain(chunk, targets, nowMicros);
      return;
    }
    List<Draw> draws = new ArrayList<>(targets.size());
    for (Neighbour target : targets) {
      double weight = weightOf(target, nowMicros);
      draws.add(new Draw(target, weight, random.nextExponential() / weight));
    }
    draws.sort(Comparator.comparingDouble(Draw::rank));
    List<Draw> relays = draws.subList(0, copies);
    List<Neighbour> rest = new ArrayList<>();
    draws.subList(copies, draws.size()).forEach(draw -> rest.add(draw.relay()));
    Collections.shuffle(rest, random);
    double total = relays.stream().mapToDouble(Draw::weight).sum();
    double share = random.nextDouble() / rest.size();
    int dealt = 0;
    List<Neighbour> leaves = new ArrayList<>();
    for (Draw draw : relays) {
      share += draw.weight() / total;
      int upTo =
          draw.equals(relays.getLast())
              ? rest.size()
              : Math.min(rest.size(), (int) (share * rest.size()));
      if (upTo == dealt) {
        leaves.add(draw.relay());
      } else {
        handOver(chunk, draw.relay(), rest.subList(dealt, upTo), nowMicros);
      }
      dealt = upTo;
    }
    sendPlain(chunk, leaves, nowMicros);
  }

  private void handOver(Chunk chunk, Neighbour relay, List<Neighbour> onward, long nowMicros) {
    byte[] bytes = chunk.encode(onward.stream().map(hub -> hub.hub).toList());
    Outgoing sent = enqueue(chunk, bytes, relay, onward.size() >= GUARDED_FROM_HUBS, nowMicros);
    handovers.watch(new Handovers.Handover(relay, sent, chunk, onward, nowMicros));
  }

  /** A relay's room, less so for one that is much further off than most. */
  private double weightOf(Neighbour relay, long nowMicros) {
    boolean sound = relay.mayRelay(nowMicros) && !suspects.contains(relay.hub);
    long detourMillis = (relay.circuit.roundTripMicros() - roundTripMicros) / 2000;
    return relay.load().roomBytesPerSecond()
        * Mesh.discount(detourMillis)
        * (sound ? 1 : LAST_RESORT);
  }
}
