package muster.transport.circuit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a circuit's carrier and packet size. Packets go inside the TLS connection until an
 * address has echoed a random token that was sent there in a padded datagram. That proves the
 * address (RFC 9000, 8.2) and the size (RFC 8899) at once. After that the {@link CarrierChoice}
 * decides.
 */
final class PathFinder {
  /** The least for IPv6; most tunnels; Ethernet; jumbo frames; loopback. */
  private static final List<Integer> SIZES =
      List.of(1_232, 1_392, Packet.USUAL_BYTES, 8_952, Packet.MAX_BYTES);

  private static final int USUAL_STEP = SIZES.indexOf(Packet.USUAL_BYTES);

  /** Loss alone seldom takes so many in a row, and then one probe undoes the mistake. */
  private static final int LOSSES_FOR_A_BLACK_HOLE = 7;

  /** A full queue takes many packets at once, but not those that are then sent in their place. */
  private static final int ROUNDS_FOR_A_BLACK_HOLE = 3;

  private static final int TIMEOUTS_FOR_A_BLACK_HOLE = 4;

  /** On a near path those timeouts pass in a pause of the peer, which hears no better by TLS. */
  private static final long SILENCE_FOR_A_BLACK_HOLE_MICROS = 2_000_000;

  /** An answer counts however late it is, until this many later probes have been sent. */
  private static final int REMEMBERED_PROBES = 8;

  private static final long MIN_PAUSE_MICROS = 1_000_000;
  private static final long MAX_TUNNELLED_PAUSE_MICROS = 16_000_000;

  /** RFC 8899's timer for trying a larger size. */
  private static final long MAX_PAUSE_MICROS = 600_000_000;

  /** A padded packet that is to be sent. */
  record Probe(Carrier carrier, int bytes, long token) {}

  /** A round holds the losses among the packets that were sent before its first was noticed. */
  private record Loss(int bytes, int round, long roundSinceMicros) {}

  final CarrierChoice choice;
  private final Carrier stream;
  private final RandomGenerator random;
  private Carrier inUse;
  private int step = USUAL_STEP;
  private @Nullable Carrier candidate;
  private @Nullable Probe awaited;
  private final List<Probe> unanswered = new ArrayList<>(0);
  private int probeStep = USUAL_STEP;
  private long dueAtMicros;
  private long pauseMicros = MIN_PAUSE_MICROS;

  private long firstTimeoutAtMicros;

  /** The packets that were lost since one as large arrived. */
  private final List<Loss> losses = new ArrayList<>();

  /**
   * @param datagrams where the other end should be, or null if only its own packets can show that
   */
  PathFinder(Carrier stream, @Nullable Carrier datagrams, RandomGenerator random, long nowMicros) {
    this.choice = new CarrierChoice(nowMicros);
    this.stream = stream;
    this.inUse = stream;
    this.candidate = datagrams;
    this.random = random;
    this.dueAtMicros = nowMicros;
  }

  Carrier carrier() {
    return choice.prefersStream() ? stream : inUse;
  }

  boolean isTunnelled() {
    return carrier().equals(stream);
  }

  int packetBytes() {
    return SIZES.get(step);
  }

  /** The newest packet has come this way. Behind address translation, that is the only way back. */
  void cameBy(Carrier carrier, long nowMicros) {
    if (!carrier.equals(candidate) && !carrier.equals(stream)) {
      candidate = carrier;
      // A probe that is out keeps its turn, so changing addresses cannot draw more of them.
      if (awaited == null) {
        restart(nowMicros);
      }
    }
  }

  long dueAtMicros() {
    return candidate == null ? Long.MAX_VALUE : dueAtMicros;
  }

  /** The probe to send now, if any. Call it when it is due. */
  @Nullable Probe next(long timeoutMicros, long nowMicros) {
    Carrier target = Objects.requireNonNull(candidate);
    Probe overdue = awaited;
    awaited = null;
    boolean proven = target.equals(inUse);
    if (overdue != null && !overdue.carrier().equals(target)) {
      probeStep = firstProbeStep();
    } else if (overdue != null && --probeStep <= (proven ? step : -1)) {
      probeStep = firstProbeStep();
      dueAtMicros = nowMicros + pauseMicros;
      pauseMicros =
          Math.min(2 * pauseMicros, proven ? MAX_PAUSE_MICROS : MAX_TUNNELLED_PAUSE_MICROS);
      return null;
    }
    if (probeStep == SIZES.size()) {
      dueAtMicros = Long.MAX_VALUE;
      return null;
    }
    dueAtMicros = nowMicros + timeoutMicros;
    awaited = new Probe(target, SIZES.get(probeStep), random.nextLong());
    if (unanswered.size() == REMEMBERED_PROBES) {
      unanswered.removeFirst();
    }
    unanswered.add(awaited);
    return awaited;
  }

  void echoed(long token, long nowMicros) {
    for (int index = 0; index < unanswered.size(); index++) {
      Probe probe = unanswered.get(index);
      if (probe.token() == token
          && (!probe.carrier().equals(inUse) || probe.bytes() > packetBytes())) {
        unanswered.subList(0, index + 1).clear();
        use(probe.carrier(), SIZES.indexOf(probe.bytes()), nowMicros);
        return;
      }
    }
  }

  /** Large packets that are lost while none as large arrives show that the path has shrunk. */
  void settled(int bytes, long sentAtMicros, boolean arrived, long nowMicros) {
    if ((arrived && losses.isEmpty()) || bytes <= SIZES.getFirst() / 2 || bytes > packetBytes()) {
      return;
    }
    if (arrived) {
      losses.removeIf(loss -> loss.bytes() <= bytes);
      return;
    }
    Loss last = losses.isEmpty() ? new Loss(0, 0, Long.MIN_VALUE) : losses.getLast();
    losses.add(
        sentAtMicros < last.roundSinceMicros()
            ? new Loss(bytes, last.round(), last.roundSinceMicros())
            : new Loss(bytes, last.round() + 1, nowMicros));
    if (losses.size() >= LOSSES_FOR_A_BLACK_HOLE
        && losses.getLast().round() - losses.getFirst().round() + 1 >= ROUNDS_FOR_A_BLACK_HOLE) {
      fallBack(losses.stream().allMatch(loss -> loss.bytes() <= SIZES.getFirst()), nowMicros);
    }
  }

  void timedOut(int timeouts, long nowMicros) {
    if (timeouts == 1) {
      firstTimeoutAtMicros = nowMicros;
    } else if (timeouts >= TIMEOUTS_FOR_A_BLACK_HOLE
        && nowMicros - firstTimeoutAtMicros >= SILENCE_FOR_A_BLACK_HOLE_MICROS) {
      if (choice.prefersStream()) {
        choice.streamIsStuck(nowMicros);
        firstTimeoutAtMicros = nowMicros;
      } else {
        fallBack(true, nowMicros);
      }
    }
  }

  private int firstProbeStep() {
    return inUse.equals(candidate) ? Math.max(USUAL_STEP, step + 1) : USUAL_STEP;
  }

  private void fallBack(boolean toStream, long nowMicros) {
    losses.clear();
    if (!isTunnelled()) {
      unanswered.clear();
      use(toStream ? stream : inUse, toStream ? USUAL_STEP : 0, nowMicros);
    }
  }

  private void use(Carrier carrier, int sizeStep, long nowMicros) {
    inUse = carrier;
    step = sizeStep;
    losses.clear();
    restart(nowMicros);
  }

  private void restart(long nowMicros) {
    awaited = null;
    probeStep = firstProbeStep();
    pauseMicros = MIN_PAUSE_MICROS;
    dueAtMicros = nowMicros;
  }
}
