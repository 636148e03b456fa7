package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import muster.transport.flow.PathState;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/** A hub's transport: its {@link Endpoint}, and what its circuits to other hubs do together. */
public final class Mesh {
  static final long USE_MEMORY_MILLIS = 300;

  /** 32 Mbit/s. A wider link is found as the load grows, and a thinner one by its first queue. */
  private static final double FIRST_BYTES_PER_SECOND = 4e6;

  private static final long LOSS_MEMORY_MILLIS = 3_000;
  private static final long TICK_MICROS = 20_000;

  /** A wait of this long halves what a hub offers. */
  private static final double HALVING_WAIT_MILLIS = 30;

  /**
   * An uplink that has never been full is thought the wider the more it sends. Offering all of that
   * would draw ever more to it. So no hub offers more than the largest of these: a rate, a multiple
   * of what a wide hub would have to send, and a multiple of what it sends.
   */
  private static final double AMPLE_BYTES_PER_SECOND = 12e6;

  private static final double AMPLE_STREAMS = 2;
  private static final double AMPLE_USES = 1.3;

  /** A full uplink still offers this share, so that full relays share work by their sizes. */
  private static final double LEAST_ROOM = 0.05;

  /** In a shortage, a wait counts for this much less. */
  private static final int WAITS_IN_A_SHORTAGE = 6;

  /** For each tick. The pacer probes past the link's size, and that is no room to offer. */
  private static final double SIZE_GAIN = 0.01;

  /** Past this wait, an origin that takes over half of the uplink is not relayed for. */
  private static final int GREEDY_WAIT_MILLIS = 500;

  /** The same for large messages, which may also fill this much of the queue. */
  private static final int GREEDY_BYTES = 2 << 20;

  /** Whoever takes live records. */
  public interface Listener {
    /**
     * A broadcast message has come. Any hub may have altered it, so nobody is to be blamed for it.
     *
     * @param neighbour the hub that gave its last chunk
     * @param origin the hub that its chunks name as their first sender
     * @param message from 0 to its limit. Its array is the listener's to keep, and not to change.
     */
    void broadcast(int neighbour, int origin, ByteBuffer message);

    /** What to pass on in place of a chunk's bytes; null for nothing. */
    default @Nullable ByteBuffer relayed(ByteBuffer payload) {
      return payload;
    }
  }

  /**
   * What the protocol tells the transport.
   *
   * @param lagMillis how far the processor or the disk is behind
   * @param partners hubs that may be given records
   * @param suspects hubs that are not to relay
   * @param savers how many other hubs must hold a record to save it
   */
  public record Advice(
      Feeding feeding, int lagMillis, Set<Integer> partners, Set<Integer> suspects, int savers) {}

  private final Endpoint endpoint;
  private final Listener listener;
  private final Broadcaster broadcaster;
  private final Reassembly reassembly;
  private final RateMeter use;
  private final Tally tally;
  private final RateMeter arriving;

  private final RateMeter sentPackets;
  private final RateMeter lostPackets;
  private final AverageLag lag = new AverageLag();
  private final NavigableMap<Integer, Neighbour> neighbours = new TreeMap<>();
  private final Set<Neighbour> confirming = new LinkedHashSet<>();
  private Advice advice = new Advice(Feeding.PUSHED, 0, Set.of(), Set.of(), 0);
  private LinkState state = LinkState.UNMEASURED;
  private double sizeBytesPerSecond = FIRST_BYTES_PER_SECOND;
  private long tickAtMicros;
  private long leastWaitMicros = Long.MAX_VALUE;
  private long usualWaitMicros;

  public Mesh(
      int maxMessageBytes, Tally tally, RandomGenerator random, Listener listener, long nowMicros) {
    this.endpoint = Endpoint.forHub(FIRST_BYTES_PER_SECOND, tally, random, nowMicros);
    this.listener = listener;
    this.broadcaster =
        new Broadcaster(FIRST_BYTES_PER_SECOND, new SplittableRandom(random.nextLong()), nowMicros);
    this.reassembly = new Reassembly(maxMessageBytes);
    this.use = new RateMeter(USE_MEMORY_MILLIS, nowMicros / 1000);
    this.tally = tally;
    this.arriving = new RateMeter(USE_MEMORY_MILLIS, nowMicros / 1000);

    this.sentPackets = new RateMeter(LOSS_MEMORY_MILLIS, nowMicros / 1000);
    this.lostPackets = new RateMeter(LOSS_MEMORY_MILLIS, nowMicros / 1000);
    this.tickAtMicros = nowMicros;
  }

  /** For packets that arrive, and for the circuits of units. */
  public Endpoint endpoint() {
    return endpoint;
  }

  /**
   * Starts the circuit to a hub, in place of any earlier one. Its listener gets no live message,
   * and no other that begins with two bytes of ones.
   */
  public Circuit open(int hub, Circuit.Setup setup, Circuit.Listener others, long nowMicros) {
    Circuit.Listener sorter =
        new Circuit.Listener() {
          @Override
          public void received(TrafficClass trafficClass, byte[] message) {
            if (trafficClass == TrafficClass.LIVE) {
              take(hub, Chunk.read(message), endpoint.nowMicros());
            } else if (trafficClass == TrafficClass.CONTROL && Confirmations.isOne(message)) {
              Neighbour from = neighbours.get(hub);
              Confirmations.read(
                  message, id -> broadcaster.confirmed(id, Objects.requireNonNull(from)));
            } else {
              others.received(trafficClass, message);
            }
          }

          @Override
          public void broken(String reason) {
            others.broken(reason);
          }
        };
    Circuit circuit = endpoint.open(setup, sorter, nowMicros);
    Neighbour replaced = neighbours.put(hub, new Neighbour(hub, circuit, nowMicros));
    if (replaced != null) {
      replaced.circuit.close();
    }
    return circuit;
  }

  /**
   * Sends live records to those of these hubs that are linked. The first are the most urgent.
   *
   * @param awaited how many of the first hubs a save may wait for
   */
  public void broadcast(int self, List<Integer> hubs, int awaited, byte[] message, long nowMicros) {
    List<Neighbour> targets = linked(hubs.subList(0, awaited));
    int hurried = targets.size();
    targets.addAll(linked(hubs.subList(awaited, hubs.size())));
    broadcaster.send(self, message, targets, hurried, nowMicros);
  }

  /** Sends another hub's live records to those of these hubs that are linked, with no relay. */
  public void forward(int origin, List<Integer> hubs, byte[] message, long nowMicros) {
    List<Neighbour> targets = linked(hubs);
    Chunk whole = new Chunk(origin, 0, 0, 1, List.of(), ByteBuffer.wrap(message));
    Broadcaster.sendPlain(whole, targets, List.of(), targets.size(), nowMicros);
  }

  public void advise(Advice next) {
    advice = next;
    broadcaster.follow(next);
  }

  /** A broadcast message has waited this long between its arrival and the protocol. */
  public void waited(long micros) {
    leastWaitMicros = Math.min(leastWaitMicros, micros);
  }

  /** It is replaced some fifty times a second while there is traffic. */
  public LinkState state() {
    return state;
  }

  /** Sends what is due, and returns when to call again. Call it after anything else. */
  public long poll(long nowMicros) {
    if (nowMicros >= tickAtMicros) {
      tickAtMicros = nowMicros + TICK_MICROS;
      tick(nowMicros);
    }
    long dueAtMicros = Long.MAX_VALUE;
    for (var each = confirming.iterator(); each.hasNext(); ) {
      Neighbour origin = each.next();
      long atMicros = origin.confirmations.send(origin.circuit, nowMicros);
      dueAtMicros = Math.min(dueAtMicros, atMicros);
      if (atMicros == Long.MAX_VALUE) {
        each.remove();
      }
    }
    return Math.min(dueAtMicros, endpoint.poll(nowMicros));
  }

  /** From 1 for no wait, toward 0 for a long one. */
  static double discount(long waitMillis) {
    double halvings = Math.max(0, waitMillis) / HALVING_WAIT_MILLIS;
    return 1 / (1 + halvings * halvings);
  }

  private void take(int hub, Chunk chunk, long nowMicros) {
    Neighbour origin = neighbours.get(chunk.origin());
    if (origin != null && origin.hub != hub) {
      origin.confirmations.add(chunk.id(), nowMicros);
      confirming.add(origin);
    } else if (origin != null && !chunk.forwardTo().isEmpty()) {
      relay(origin, chunk, nowMicros);
    }
    ByteBuffer message =
        chunk.forwardTo().contains(Chunk.NOT_FOR_RECEIVER)
            ? null
            : reassembly.add(chunk, hub, nowMicros);
    if (message != null) {
      listener.broadcast(hub, chunk.origin(), message);
    }
  }

  private void relay(Neighbour origin, Chunk chunk, long nowMicros) {
    long nowMillis = nowMicros / 1000;
    // One large record is no greed, however long it takes a thin uplink.
    if (state.own().sendWaitMillis() > GREEDY_WAIT_MILLIS
        && (!chunk.isOfLargeMessage() || waitingBytes() > GREEDY_BYTES)
        && 2 * origin.relayedForIt.perSecond(nowMillis) > state.uplinkBytesPerSecond()) {
      return;
    }
    List<Neighbour> targets = linked(chunk.forwardTo().stream().distinct().toList());
    targets.removeIf(target -> target.cutOff.isOn());
    origin.relayedForIt.add((long) chunk.payloadBytes() * targets.size(), nowMillis);
    ByteBuffer payload = listener.relayed(chunk.payload());
    if (payload != null) {
      Broadcaster.sendPlain(
          new Chunk(
              chunk.origin(), chunk.serial(), chunk.index(), chunk.count(), List.of(), payload),
          targets,
          List.of(),
          targets.size(),
          nowMicros);
    }
  }

  private double waitingBytes() {
    return state.uplinkBytesPerSecond() * state.own().sendWaitMillis() / 1000;
  }

  private List<Neighbour> linked(List<Integer> hubs) {
    List<Neighbour> linked = new ArrayList<>(hubs.size());
    for (int hub : hubs) {
      Neighbour neighbour = neighbours.get(hub);
      if (neighbour != null && !neighbour.circuit.isClosed()) {
        linked.add(neighbour);
      }
    }
    return linked;
  }

  private void tick(long nowMicros) {
    neighbours.values().removeIf(neighbour -> neighbour.circuit.isClosed());
    Map<Integer, HubLoad> peers = HashMap.newHashMap(neighbours.size());
    Map<Integer, PathState> paths = HashMap.newHashMap(neighbours.size());
    List<Neighbour> answering = new ArrayList<>(neighbours.size());
    long queuedBytes = 0;
    int sharedQueueMillis =
        neighbours.values().stream()
            .mapToInt(each -> each.circuit.outwardQueueMillis())
            .min()
            .orElse(0);
    for (Neighbour each : neighbours.values()) {
      reviewCutOff(each, nowMicros);
      if (each.isAnswering(nowMicros)) {
        answering.add(each);
        peers.put(each.hub, each.load());
      }
      paths.put(each.hub, each.review(sharedQueueMillis, nowMicros));
      if (!each.circuit.isBlocked()) {
        queuedBytes += each.circuit.queuedBytes(TrafficClass.CONTROL);
        queuedBytes += each.circuit.queuedBytes(TrafficClass.REPAIR);
        queuedBytes += each.circuit.queuedBytes(TrafficClass.LIVE);
      }
    }

    double uplink = endpoint.uplinkBytesPerSecond();
    arriving.follow(tally.bytesReceived(), nowMicros / 1000);
    double stream = arriving.perSecond(nowMicros / 1000);
    HubLoad own = ownLoad(uplink, stream, (int) (1000 * queuedBytes / uplink), nowMicros);
    endpoint.setStatus(own.pack());
    sentPackets.follow(tally.packetsSent(), nowMicros / 1000);
    lostPackets.follow(tally.packetsLost(), nowMicros / 1000);
    double loss =
        lostPackets.perSecond(nowMicros / 1000) / (1 + sentPackets.perSecond(nowMicros / 1000));
    int largeMillis = (int) (reassembly.largeArrivalMicros(nowMicros) / 1000);
    state =
        new LinkState(
            uplink,
            own,
            peers,
            paths,
            loss,
            stream,
            sharedQueueMillis,
            largeMillis,
            endpoint.unitQueueMillis());
    broadcaster.tick(state, stream, lag, answering, nowMicros);
  }

  /** A hub that saves need is never cut off, since the origins' windows then go at its pace. */
  private void reviewCutOff(Neighbour hub, long nowMicros) {
    hub.cutOff.review(hub.isAnswering(nowMicros) && !hub.circuit.isBlocked(), nowMicros);
    if (hub.hasNewlyFallenBehind() || (!hub.cutOff.isOn() && hub.isOutrun(nowMicros))) {
      long others = neighbours.values().stream().filter(each -> each.keepsUp(nowMicros)).count();
      if (others >= advice.savers()) {
        hub.cut(nowMicros);
      }
    }
  }

  private HubLoad ownLoad(double uplink, double stream, int sendWaitMillis, long nowMicros) {
    use.follow(endpoint.urgentBytes(), nowMicros / 1000);
    int downlinkMillis = endpoint.downlinkQueueMillis();
    double used = use.perSecond(nowMicros / 1000);
    double offered =
        Math.min(
            uplink,
            Math.max(
                AMPLE_BYTES_PER_SECOND,
                Math.max(AMPLE_STREAMS * state.concentration() * stream, AMPLE_USES * used)));
    double spare = Math.max(offered - used, LEAST_ROOM * offered);
    usualWaitMicros +=
        ((leastWaitMicros == Long.MAX_VALUE ? 0 : leastWaitMicros) - usualWaitMicros) / 4;
    leastWaitMicros = Long.MAX_VALUE;
    int lagMillis = (int) Math.max(advice.lagMillis(), usualWaitMicros / 1000);
    lag.follow(lagMillis);
    sizeBytesPerSecond =
        Math.min(offered, sizeBytesPerSecond + (offered - sizeBytesPerSecond) * SIZE_GAIN);
    // When all are full, what is spare is chance, and every origin would rush to the same hub.
    double shortage = broadcaster.shortage();
    double room =
        (1 - shortage) * spare * discount(sendWaitMillis)
            + shortage * sizeBytesPerSecond * discount(sendWaitMillis / WAITS_IN_A_SHORTAGE);
    return new HubLoad(advice.feeding(), room, sendWaitMillis, downlinkMillis, lagMillis);
  }
}
