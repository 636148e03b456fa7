package muster.lab.timed;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import muster.client.datagram.Circuit;
import muster.client.datagram.Parcel;
import muster.client.datagram.Secrets;
import muster.lab.link.Flow;
import muster.lab.link.Route;
import muster.lab.scenario.Link;
import muster.proof.crypto.Hash;
import muster.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** One end of a connection: two TCP lanes, as real runs emulate them, and a real circuit. */
final class Conduit {
  private static final int HANDSHAKE_BYTES = 1_400;
  private static final int FRAME_BYTES = 26;
  private static final int MAX_WAITING_BYTES = 2 << 20;
  private static final long DIAL_LIMIT_NANOS = 10 * Computer.SECOND;

  final Computer peer;
  final boolean dialled;
  private final Endpoint endpoint;
  private final Computer computer;
  private final Circuit circuit;
  private final Alarm circuitAlarm;
  private final Map<Lane, TcpLane> lanes = new EnumMap<>(Lane.class);
  private @Nullable Conduit other;
  private long heardNanos;
  private long spokeNanos;
  private long probedNanos = Long.MIN_VALUE;
  private long openedNanos;
  private boolean stirred;
  private boolean closed;

  private Conduit(Endpoint endpoint, Computer peer, boolean dialled, byte[] secret) {
    this.endpoint = endpoint;
    this.computer = endpoint.computer;
    this.peer = peer;
    this.dialled = dialled;
    this.circuit =
        new Circuit(
            0,
            new Secrets(secret, secret),
            endpoint.tally,
            packet -> {
              byte[] copy = new byte[packet.remaining()];
              packet.get(copy);
              computer.card.send(peer, copy);
            },
            this::received);
    this.circuitAlarm = new Alarm(computer, this::stir);
    this.heardNanos = computer.nanos();
    for (Lane lane : Lane.values()) {
      lanes.put(lane, new TcpLane(lane));
    }
    endpoint.all.add(this);
  }

  /** Connects in two round trips and a half, or tells the owner that it is closed. */
  static Conduit dial(Endpoint endpoint, Computer peer) {
    Computer computer = endpoint.computer;
    byte[] secret = Hash.random(computer.random).toArray();
    Conduit conduit = new Conduit(endpoint, peer, true, secret);
    computer.later(computer.nanos() + 2 * conduit.roundTripNanos(), () -> conduit.call(secret));
    computer.later(
        computer.nanos() + DIAL_LIMIT_NANOS,
        () -> {
          if (conduit.other == null) {
            conduit.lose();
          }
        });
    return conduit;
  }

  private void call(byte[] secret) {
    if (closed) {
      return;
    }
    if (!computer.world().carries(computer.id, peer.id)
        || !computer.world().carries(peer.id, computer.id)) {
      computer.later(computer.nanos() + Computer.SECOND, () -> call(secret));
      return;
    }
    computer.card.signal(
        peer,
        () -> {
          if (peer.card.socket() instanceof Endpoint theirs) {
            peer.later(
                peer.nanos(), () -> new Conduit(theirs, computer, false, secret).answer(this));
          } else {
            peer.card.signal(computer, this::reset);
          }
        });
  }

  private void answer(Conduit caller) {
    other = caller;
    computer.card.up.bytes += HANDSHAKE_BYTES;
    computer.card.down.bytes += HANDSHAKE_BYTES;
    if (!endpoint.owner.admits(this)) {
      close();
      return;
    }
    computer.card.signal(peer, () -> peer.later(peer.nanos(), () -> caller.answered(this)));
    open();
  }

  private void answered(Conduit answerer) {
    other = answerer;
    if (closed) {
      computer.card.signal(peer, answerer::reset);
    } else if (endpoint.owner.admits(this)) {
      open();
    } else {
      lose();
    }
  }

  private void open() {
    openedNanos = computer.nanos();
    heardNanos = openedNanos;
    spokeNanos = openedNanos;
    endpoint.current.put(peer, this);
    endpoint.owner.opened(this);
    keepAlive();
  }

  boolean isOpen() {
    return other != null && !closed;
  }

  /** Whether an answer waits behind the one that is being sent. */
  boolean hasBacklog(Lane lane) {
    return requireNonNull(lanes.get(lane)).out.waitingBytes() > 64 << 10;
  }

  /** Says whether it was taken. */
  boolean send(byte[] frame, Parcel parcel, boolean records, Lane lane) {
    spokeNanos = computer.nanos();
    if (lane == Lane.LIVE && circuit.isUseful()) {
      if (!circuit.offer(parcel, computer.now().millis())) {
        computer.later(computer.nanos(), this::lose);
      }
      stir();
      return true;
    }
    if ((records || computer.nanos() < openedNanos + 10 * Computer.SECOND)
        && computer.nanos() >= probedNanos + Computer.SECOND) {
      probedNanos = computer.nanos();
      circuit.probe(computer.now().millis());
      stir();
    }
    TcpLane stream = requireNonNull(lanes.get(lane));
    if (records && stream.out.waitingBytes() >= MAX_WAITING_BYTES) {
      return false;
    }
    stream.send(frame);
    return true;
  }

  /** Ends it, with no word to the owner. */
  void close() {
    if (!closed) {
      closed = true;
      endpoint.all.remove(this);
      endpoint.current.remove(peer, this);
      if (other != null && computer.world().carries(computer.id, peer.id)) {
        computer.card.signal(peer, other::reset);
      }
    }
  }

  void receive(byte[] datagram) {
    if (circuit.receive(ByteBuffer.wrap(datagram), computer.now().millis())
        != Circuit.Arrival.IGNORED) {
      stir();
    }
  }

  void poll() {
    stirred = false;
    if (!closed) {
      long nowMillis = computer.now().millis();
      circuit.poll(nowMillis);
      long dueMillis = Math.clamp(circuit.dueAtMillis(), nowMillis + 1, nowMillis + 60_000);
      circuitAlarm.set(computer.trueNanos(dueMillis * Computer.MILLI));
    }
  }

  private void stir() {
    if (!stirred) {
      stirred = true;
      endpoint.stir(this);
    }
  }

  private void received(byte[] frame) {
    heardNanos = computer.nanos();
    if (!closed && frame.length > 0) {
      endpoint.owner.received(this, frame);
    }
  }

  private void reset() {
    if (!closed) {
      computer.later(computer.nanos(), this::lose);
    }
  }

  private void lose() {
    if (!closed) {
      close();
      endpoint.owner.closed(this);
    }
  }

  private void keepAlive() {
    boolean betweenHubs = computer.id.isHub() && peer.id.isHub();
    if (computer.nanos() - heardNanos > (betweenHubs ? 7 : 100) * Computer.SECOND) {
      lose();
    } else if (!closed) {
      if (computer.nanos() - spokeNanos > (betweenHubs ? 2 : 30) * Computer.SECOND) {
        spokeNanos = computer.nanos();
        requireNonNull(lanes.get(Lane.LIVE)).send(new byte[0]);
      }
      computer.later(computer.nanos() + Computer.SECOND, this::keepAlive);
    }
  }

  private long roundTripNanos() {
    Link own = computer.state().link();
    Link theirs = computer.world().of(peer.id).link();
    double jitterMillis = (own.jitterMillis() + theirs.jitterMillis()) / 2;
    return (long) ((own.delayMillis() + theirs.delayMillis() + jitterMillis) * Computer.MILLI);
  }

  /** Bytes take turns on this end's uplink, and then on the other end's downlink. */
  private final class TcpLane {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Framed(long end, byte[] frame) {}

    private final Lane lane;
    private final Flow out = new Flow(routeOut(), computer.random.split());
    private final Flow in =
        new Flow(
            new Route(true, Link.PERFECT, 0, List.of(computer.card.down.cap)), computer.random);
    private final Alarm alarm = new Alarm(computer, this::pump);
    private final ArrayDeque<Framed> leaving = new ArrayDeque<>();
    private final ArrayDeque<Framed> arriving = new ArrayDeque<>();
    private long offeredBytes;
    private long leftBytes;
    private long arrivedBytes;

    TcpLane(Lane lane) {
      this.lane = lane;
    }

    void send(byte[] frame) {
      offeredBytes += FRAME_BYTES + frame.length;
      leaving.add(new Framed(offeredBytes, frame));
      out.offer(FRAME_BYTES + frame.length);
      computer.processor.charge(Cost.PACKET_OUT, 1 + frame.length / 8_192);
      pump();
    }

    /** The link's delay is left to the signal that hands the bytes over. */
    private Route routeOut() {
      Link link = computer.state().link().with(new Link.Change(0.0, null, null, null, null));
      boolean open = computer.world().carries(computer.id, peer.id);
      return new Route(open, link, roundTripNanos(), List.of(computer.card.up.cap));
    }

    private void pump() {
      if (closed) {
        return;
      }
      long nowNanos = computer.nanos();
      Route route = routeOut();
      out.use(route);
      computer.card.up.bytes += Flow.wireBytes(out.depart(nowNanos));
      int bytes = out.arrive(nowNanos);
      if (bytes > 0) {
        leftBytes += bytes;
        List<Framed> whole = new ArrayList<>();
        while (!leaving.isEmpty() && leaving.element().end <= leftBytes) {
          whole.add(leaving.remove());
        }
        TcpLane theirs = requireNonNull(requireNonNull(other).lanes.get(lane));
        computer.card.signal(peer, () -> theirs.take(bytes, whole));
      }
      computer.card.down.bytes += Flow.wireBytes(in.depart(nowNanos));
      arrivedBytes += in.arrive(nowNanos);
      long dueNanos = Math.min(out.dueNanos(), in.dueNanos());
      alarm.set(route.open() ? dueNanos : Math.min(dueNanos, nowNanos + 200 * Computer.MILLI));
      while (!arriving.isEmpty() && arriving.element().end <= arrivedBytes) {
        received(arriving.remove().frame);
      }
    }

    private void take(int bytes, List<Framed> whole) {
      if (!closed) {
        arriving.addAll(whole);
        in.offer(bytes);
        alarm.setBy(computer.nanos());
      }
    }
  }
}
