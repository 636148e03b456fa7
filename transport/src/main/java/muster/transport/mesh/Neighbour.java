package muster.transport.mesh;

import muster.transport.circuit.Circuit;
import muster.transport.circuit.Outgoing;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.PathState;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/** A hub with which there is a circuit. */
final class Neighbour {
  /** Under load hubs speak many times a second, and with none at least every other second. */
  private static final long SILENT_MICROS = 2_500_000;

  /** A busy machine may fall silent for this long, which on a short path is many timeouts. */
  private static final long PAUSE_MICROS = 300_000;

  /**
   * A relay that has failed is left out for this long, and for longer each time that it fails
   * again.
   */
  private static final long MIN_SHUN_MICROS = 1_000_000;

  private static final long MAX_SHUN_MICROS = 64_000_000;

  /** A relay that claims a longer wait than this is not waited for. */
  private static final long MAX_FORWARDING_MICROS = 1_000_000;

  /** Control passes records that wait for an uplink. Beyond this wait it has a queue of its own. */
  private static final int PASSED_WAIT_MILLIS = 500;

  /** Up to this, large records explain any wait. */
  private static final int MAX_LARGE_BYTES = 3 << 20;

  private static final long OUTRUN_MICROS = 2_000_000;

  /** On a very long path, a window that is growing as fast as it can holds messages for so many. */
  private static final int OUTRUN_ROUND_TRIPS = 5;

  /** A full link with next to no buffer shows as heavy loss, which counts as this wait. */
  private static final int OVERFLOW_MILLIS = 400;

  private static final double WAIT_MEMORY_MICROS = 500_000;
  private static final double LOAD_MEMORY_MICROS = 1_500_000;

  /** A silence is unusual if it lasts this long, and so many times the usual one on top. */
  private static final long STALL_MICROS = 80_000;

  private static final int USUAL_SILENCES_IN_A_STALL = 3;
  private static final double SILENCE_MEMORY_MICROS = 3_000_000;

  final int hub;
  final Circuit circuit;

  /** What it has lately had this hub relay. */
  final RateMeter relayedForIt;

  final Confirmations confirmations = new Confirmations();
  final AverageLag lag = new AverageLag();
  final CutOff cutOff = new CutOff();
  private long shunnedUntilMicros = Long.MIN_VALUE / 2;
  private long shunMicros;
  private @Nullable Outgoing lastLarge;
  private double waitMillis;
  private double usualRoomBytesPerSecond;
  private double usualLinkMillis;
  private double usualSilenceMicros = PAUSE_MICROS;
  private long reviewedAtMicros;
  private boolean saidOutrun;
  private long word;
  private HubLoad load = HubLoad.unpack(0);

  Neighbour(int hub, Circuit circuit, long nowMicros) {
    this.hub = hub;
    this.circuit = circuit;
    this.reviewedAtMicros = nowMicros;
    this.relayedForIt = new RateMeter(Mesh.USE_MEMORY_MILLIS, nowMicros / 1000);
  }

  /** What it says of itself, but as a hub that pulls while it is cut off. */
  HubLoad load() {
    if (circuit.status() != word) {
      word = circuit.status();
      load = HubLoad.unpack(word);
    }
    return cutOff.isOn() && load.takesPushes() ? load.outrun() : load;
  }

  /** Measures the path anew. */
  PathState review(int sharedQueueMillis, long nowMicros) {
    lag.follow(load().lagMillis());
    circuit.followDownlink(load().linkMillis(), nowMicros);
    long presentMillis =
        Math.max(
            circuit.controlWaitMillis(sharedQueueMillis, nowMicros),
            circuit.isLossHeavy() ? OVERFLOW_MILLIS : 0);
    long elapsedMicros = nowMicros - reviewedAtMicros;
    reviewedAtMicros = nowMicros;
    waitMillis +=
        (presentMillis - waitMillis) * elapsedMicros / (elapsedMicros + WAIT_MEMORY_MICROS);
    double gain = elapsedMicros / (elapsedMicros + LOAD_MEMORY_MICROS);
    usualRoomBytesPerSecond += (load().roomBytesPerSecond() - usualRoomBytesPerSecond) * gain;
    usualLinkMillis += (load().linkMillis() - usualLinkMillis) * gain;
    double silentMicros = (double) (nowMicros - circuit.heardAtMicros());
    usualSilenceMicros +=
        (silentMicros - usualSilenceMicros)
            * elapsedMicros
            / (elapsedMicros + SILENCE_MEMORY_MICROS);
    return new PathState(
        circuit.clock(),
        load().feeding(),
        circuit.roundTripMicros() / 1000,
        (int) waitMillis,
        (int) (circuit.waitMicros(TrafficClass.LIVE, nowMicros) / 1000),
        circuit.answerBytes(),
        circuit.unfinishedBulkBytes());
  }

  /**
   * How long it says that a chunk would wait there.
   *
   * @param tookMicros the chunk's time to get there, which shows how slow the links may well be
   */
  long forwardingMicros(long tookMicros) {
    return Math.min(
        Math.max(MAX_FORWARDING_MICROS, 2 * tookMicros), 2_000L * load().sendWaitMillis());
  }

  /** How long its word that a chunk has come may take. */
  long confirmingMicros() {
    return circuit.roundTripMicros()
        + 1000L
            * (load().intakeMillis()
                + 2 * Math.max(0, load().sendWaitMillis() - PASSED_WAIT_MILLIS));
  }

  /** Queues one chunk, as encoded for it. */
  Outgoing send(Chunk chunk, byte[] bytes, boolean guarded, long nowMicros) {
    Outgoing sent = circuit.send(TrafficClass.LIVE, bytes, guarded, nowMicros);
    lastLarge = chunk.isOfLargeMessage() ? sent : lastLarge;
    return sent;
  }

  /** Stops pushing to it, and drops what has yet to leave. */
  void cut(long nowMicros) {
    cutOff.begin(nowMicros);
    circuit.dropUnsentLive();
    if (saidOutrun) {
      // It is already pulling those records, and a burst of them could fill its link for seconds.
      circuit.abandonLive(nowMicros);
    }
    lastLarge = null;
  }

  /** Whether its path has held live messages back for longer than a pause or a burst explains. */
  boolean isOutrun(long nowMicros) {
    long emptyRoundTripMicros = circuit.roundTripMicros() - 1000L * circuit.queueMillis();
    boolean sendsLarge = lastLarge != null && !lastLarge.hasArrived();
    return circuit.isBlocked()
        && (!sendsLarge || circuit.queuedBytes(TrafficClass.LIVE) > MAX_LARGE_BYTES)
        && circuit.waitMicros(TrafficClass.LIVE, nowMicros)
            > Math.max(OUTRUN_MICROS, OUTRUN_ROUND_TRIPS * emptyRoundTripMicros);
  }

  /** Whether it has said, since this was last asked, that pushes have outrun it. */
  boolean hasNewlyFallenBehind() {
    boolean before = saidOutrun;
    var _ = load();
    saidOutrun = load.feeding() == Feeding.OUTRUN;

    return saidOutrun && !before;
  }

  /** Whether it takes pushes, and they leave for it about as they come. */
  boolean keepsUp(long nowMicros) {
    return isAnswering(nowMicros)
        && load().takesPushes()
        && circuit.waitMicros(TrafficClass.LIVE, nowMicros) < OUTRUN_MICROS / 4;
  }

  /** It has not passed on a chunk. */
  void failed(long nowMicros) {
    if (nowMicros >= shunnedUntilMicros) {
      boolean again = nowMicros - shunnedUntilMicros < 2 * MIN_SHUN_MICROS + shunMicros / 4;
      shunMicros = again ? Math.min(MAX_SHUN_MICROS, 4 * shunMicros) : MIN_SHUN_MICROS;
      shunnedUntilMicros = nowMicros + shunMicros;
    }
  }

  /** Its room, averaged over a second or two. */
  double usualRoomBytesPerSecond() {
    return usualRoomBytesPerSecond;
  }

  /** The queue on its downlink, likewise. */
  double usualLinkMillis() {
    return usualLinkMillis;
  }

  boolean mayRelay(long nowMicros) {
    return nowMicros >= shunnedUntilMicros
        && isAnswering(nowMicros)
        && circuit.timeouts() == 0
        && !cutOff.isOn()
        && !circuit.isBlocked();
  }

  /**
   * Whether it has stopped answering or is cut off, or has missed an acknowledgment and is
   * unusually silent.
   */
  boolean hasStalled(long nowMicros) {
    return !isAnswering(nowMicros)
        || cutOff.isOn()
        || (circuit.timeouts() > 0
            && nowMicros - circuit.heardAtMicros()
                > STALL_MICROS + USUAL_SILENCES_IN_A_STALL * usualSilenceMicros);
  }

  /** One probe timeout is a lost packet or two. A second is a hub or a link that has stopped. */
  boolean isAnswering(long nowMicros) {
    long silentMicros = nowMicros - circuit.heardAtMicros();
    return !circuit.isClosed()
        && silentMicros < (circuit.timeouts() < 2 ? SILENT_MICROS : PAUSE_MICROS);
  }
}
