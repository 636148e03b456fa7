package muster.protocol.link;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.crypto.Hash;
import muster.protocol.view.Echo;
import org.jspecify.annotations.Nullable;

/** What a hub knows of its link with one other hub. */
public final class Peer {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final long MAX_ROUND_TRIP_MILLIS = 30_000;

  /** The least round trip is forgotten at 10 ms a second, since paths change. */
  private static final double LENGTHENING_PER_MILLI = 0.01;

  private static final int REFUSALS_TO_WITHHOLD = 2;
  private static final long WITHHOLDS_FOR_MILLIS = 60_000;

  private static final long RELAYED_FOR_MILLIS = 5_000;

  private final int hub;
  boolean enrolled;
  boolean partner;
  boolean linked;

  /** Whether its link is in use. One that carries next to nothing is passed over for a route. */
  boolean direct;

  /** The hubs after this one on the way there, ending with it; empty if there is no route. */
  List<Integer> route = List.of();

  /** How many routes have been given up since one worked. */
  int silentRoutes;

  /** When the way to it last changed. */
  long routedAtMillis = NEVER;

  /** For how long its route has had a queue, less the time for which it has had none. */
  long queuedForMillis;

  /** When its link was last tried again, after it had been passed over. */
  long retriedAtMillis = NEVER;

  /** When its link last answered, or it had none. */
  long answeredAtMillis = NEVER;

  /** Whether its route stands in for a link that has fallen silent, and only for so long. */
  boolean routedForSilence;

  /** When we made the newest inventory that it has echoed. */
  long echoedAtMillis = NEVER;

  long heardAtMillis = NEVER;
  long greetedAtMillis = NEVER;
  boolean greeted;
  @Nullable Hash standingSent;

  /** By hub, when we last passed an inventory from this peer on to it. */
  private final Map<Integer, Long> relayedAtMillis = new HashMap<>();

  private long session;
  private double roundTripMillis = -1;
  private double leastRoundTripMillis = Double.MAX_VALUE;
  private double queueMillis;

  private long spacingMillis;
  private long spacingAtMillis = NEVER;
  private long partUnit;
  private int partBytes;
  private long lapses;
  private long refusals;
  private long refusedAtMillis = NEVER;

  private @Nullable String suspicion;
  private long suspectedAtMillis = NEVER;

  Peer(int hub) {
    this.hub = hub;
  }

  public int hub() {
    return hub;
  }

  /** Whether it may be sent records. A retired hub that we only fetch from may not. */
  public boolean partner() {
    return partner;
  }

  public boolean direct() {
    return direct;
  }

  public boolean reachable() {
    return direct || !route.isEmpty();
  }

  /** Whether it has shown us our last inventory, so that we may sign things for it. */
  public boolean greeted() {
    return greeted && reachable();
  }

  /** The hubs to which this one has lately passed its inventories on. */
  public Set<Integer> relayedTo(long nowMillis) {
    relayedAtMillis.values().removeIf(atMillis -> nowMillis - atMillis >= RELAYED_FOR_MILLIS);
    return Set.copyOf(relayedAtMillis.keySet());
  }

  /** Whether it has been reached for long enough to have shown whom it needs this hub for. */
  public boolean hasFoundItsWays(long nowMillis) {
    return nowMillis - routedAtMillis >= RELAYED_FOR_MILLIS;
  }

  void relayed(Peer to, long nowMillis) {
    relayedAtMillis.put(to.hub, nowMillis);
  }

  /** Changes whenever the peer may have missed or forgotten what it was sent. */
  public long session() {
    return session;
  }

  /** Its route, once an inventory has come along that; otherwise none. */
  public List<Integer> provenRoute() {
    return heardAtMillis > routedAtMillis ? route : List.of();
  }

  public long routedAtMillis() {
    return routedAtMillis;
  }

  public long heardAtMillis() {
    return heardAtMillis;
  }

  /** Smoothed, and -1 until measured. */
  public long roundTripMillis() {
    return Math.round(roundTripMillis);
  }

  /** How long an answer should take. It grows while an echo is overdue, as on a way that is cut. */
  public long answerMillis(long nowMillis) {
    return Math.max(roundTripMillis() + queueMillis(), (nowMillis - echoedAtMillis) / 3);
  }

  /** How much longer than its least the round trip has lately been, by the way in use. */
  int queueMillis() {
    return (int) queueMillis;
  }

  /** It has asked for this much time between updates. */
  public void askSpacing(long millis, long nowMillis) {
    spacingMillis = millis;
    spacingAtMillis = nowMillis;
  }

  long askedSpacingMillis(long nowMillis) {
    return nowMillis - spacingAtMillis < ThinDownlink.TOLD_FOR_MILLIS ? spacingMillis : 0;
  }

  /** It has asked for the rest of a large record of that log, of which it has so much. */
  public void holdsPart(long unit, int bytes) {
    partUnit = unit;
    partBytes = bytes;
  }

  public int heldPartBytes(long unit) {
    return unit == partUnit ? partBytes : 0;
  }

  /** It has answered a pull with none of the records that it lists, or has given some. */
  public void noteGiving(boolean gave, long nowMillis) {
    refusals = gave ? 0 : refusals + 1;
    refusedAtMillis = nowMillis;
    lapses = 0;
  }

  /** It has let a pull run out of time. */
  public void noteLapse() {
    lapses++;
  }

  /** Whether pulls from it bring nothing, be that its fault or its link's. */
  public boolean failsPulls(long nowMillis) {
    return lapses >= REFUSALS_TO_WITHHOLD || seemsToWithhold(nowMillis);
  }

  /** Whether it has lately kept records back time after time. That proves nothing against it. */
  public boolean seemsToWithhold(long nowMillis) {
    return refusals >= REFUSALS_TO_WITHHOLD && nowMillis - refusedAtMillis < WITHHOLDS_FOR_MILLIS;
  }

  /** What it has lately been caught at, if anything. */
  public @Nullable String suspicion(long nowMillis) {
    return nowMillis - suspectedAtMillis < 300_000 ? suspicion : null;
  }

  /** Forgets what the peer has been sent, so that it is sent again. */
  public void restart() {
    session++;
    standingSent = null;
  }

  /** Takes the timings from an update that echoes our inventory made at {@code sentMillis}. */
  public void measure(Echo echo, long sentMillis, long nowMillis) {
    leastRoundTripMillis += LENGTHENING_PER_MILLI * Math.max(0, sentMillis - echoedAtMillis);
    echoedAtMillis = sentMillis;
    long sample = Math.clamp(nowMillis - sentMillis - echo.heldMillis(), 0, MAX_ROUND_TRIP_MILLIS);
    // Falling fast and rising slowly keeps a retransmission from passing for distance.
    double gain = roundTripMillis < 0 ? 1 : sample < roundTripMillis ? 0.5 : 0.05;
    roundTripMillis += gain * (sample - roundTripMillis);
    leastRoundTripMillis = Math.min((double) sample, leastRoundTripMillis);
    queueMillis += (sample - leastRoundTripMillis - queueMillis) / 3;
  }

  /** Begins afresh by that route. With none, it is by the link, if there is one. */
  void goBy(List<Integer> hubs, long nowMillis) {
    route = List.copyOf(hubs);
    direct = linked && hubs.isEmpty();
    routedAtMillis = nowMillis;
    queuedForMillis = 0;
    queueMillis = 0;
    leastRoundTripMillis = Double.MAX_VALUE;
    greeted = false;
    restart();
  }

  void suspect(String reason, long nowMillis) {
    suspicion = reason;
    suspectedAtMillis = nowMillis;
  }
}
