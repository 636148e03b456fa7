package muster.transport.circuit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a circuit's carrier and packet size. Packets go inside the TLS connection until an
 * address has echoed a random token that was sent there in a padded datagram. That proves the
 * address (RFC 9000, 8.2) and the size (RFC 8899) at once.
 */
final class PathFinder {
  /** The least for IPv6; most tunnels; Ethernet; jumbo frames; loopback. */
  private static final List<Integer> SIZES =
      List.of(1_232, 1_392, Packet.USUAL_BYTES, 8_952, Packet.MAX_BYTES);

  private static final int USUAL_STEP = SIZES.indexOf(Packet.USUAL_BYTES);

  /** Loss alone seldom takes so many in a row, and then one probe undoes the mistake. */
  private static final int LOSSES_FOR_A_BLACK_HOLE = 7;

  private static final int TIMEOUTS_FOR_A_BLACK_HOLE = 4;
  private static final long MIN_PAUSE_MICROS = 1_000_000;
  private static final long MAX_TUNNELLED_PAUSE_MICROS = 16_000_000;

  /** RFC 8899's timer for trying a larger size. */
  private static final long MAX_PAUSE_MICROS = 600_000_000;

  /** A padded packet that is to be sent. */
  record Probe(Carrier carrier, int bytes, long token) {}

  private final Carrier stream;
  private final RandomGenerator random;
  private Carrier inUse;
  private int step = USUAL_STEP;
  private @Nullable Carrier candidate;
  private @Nullable Probe awaited;
  private int probeStep = USUAL_STEP;
  private long dueAtMicros;
  private long pauseMicros = MIN_PAUSE_MICROS;

  /** Of the packets that were lost since one as large arrived. */
  private final List<Integer> lostSizes = new ArrayList<>();

  /**
   * @param datagrams where the other end should be, or null if only its own packets can show that
   */
  PathFinder(Carrier stream, @Nullable Carrier datagrams, RandomGenerator random, long nowMicros) {
    this.stream = stream;
    this.inUse = stream;
    this.candidate = datagrams;
    this.random = random;
    this.dueAtMicros = nowMicros;
  }

  Carrier carrier() {
    return inUse;
  }

  boolean isTunnelled() {
    return inUse.equals(stream);
  }

  int packetBytes() {
    return SIZES.get(step);
  }

  /** The newest packet has come this way. Behind address translation, that is the only way back. */
  void cameBy(Carrier carrier, long nowMicros) {
    if (!carrier.equals(stream) && !carrier.equals(candidate)) {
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
    Probe unanswered = awaited;
    awaited = null;
    boolean proven = target.equals(inUse);
    if (unanswered != null && !unanswered.carrier().equals(target)) {
      probeStep = firstProbeStep();
    } else if (unanswered != null && --probeStep <= (proven ? step : -1)) {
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
    return awaited;
  }

  void echoed(long token, long nowMicros) {
    if (awaited != null && awaited.token() == token) {
      inUse = awaited.carrier();
      step = SIZES.indexOf(awaited.bytes());
      awaited = null;
      lostSizes.clear();
      probeStep = firstProbeStep();
      dueAtMicros = step < USUAL_STEP ? nowMicros + pauseMicros : nowMicros;
    }
  }

  /** Large packets that are lost while none as large arrives show that the path has shrunk. */
  void settled(int bytes, boolean arrived, long nowMicros) {
    if (bytes <= SIZES.getFirst() / 2 || bytes > packetBytes()) {
      return;
    }
    if (arrived) {
      lostSizes.removeIf(lost -> lost <= bytes);
    } else {
      lostSizes.add(bytes);
      if (lostSizes.size() >= LOSSES_FOR_A_BLACK_HOLE) {
        fallBack(Collections.max(lostSizes) <= SIZES.getFirst(), nowMicros);
      }
    }
  }

  void timedOut(int timeouts, long nowMicros) {
    if (timeouts == TIMEOUTS_FOR_A_BLACK_HOLE) {
      fallBack(true, nowMicros);
    }
  }

  private int firstProbeStep() {
    return inUse.equals(candidate) ? Math.max(USUAL_STEP, step + 1) : USUAL_STEP;
  }

  private void fallBack(boolean toStream, long nowMicros) {
    lostSizes.clear();
    if (!isTunnelled()) {
      inUse = toStream ? stream : inUse;
      step = toStream ? USUAL_STEP : 0;
      restart(nowMicros);
    }
  }

  private void restart(long nowMicros) {
    awaited = null;
    probeStep = firstProbeStep();
    pauseMicros = MIN_PAUSE_MICROS;
    dueAtMicros = nowMicros;
  }
}
