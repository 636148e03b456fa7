package muster.protocol.link;

import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;
import muster.protocol.wire.Wire;

/**
 * How much this hub may send of live records. Nobody tells a hub the size of its link, so it keeps
 * to somewhat more than an even share of the cluster's traffic, and to less where queues have shown
 * that the link is thinner. It leaves the work to hubs with far more room, if there are any.
 */
public final class Uplink {
  static final int MAX_ROOM = 255;

  private static final double FAIR_SHARE_FACTOR = 1.4;

  /** Serving a unit takes about as much of a hub as sending this many copies of its records. */
  private static final int COPIES_TO_SERVE = 5;

  /**
   * A small cluster has too few relays to take that much more, and a busy hub's saves would stall.
   */
  private static final int PEERS_FOR_EACH_COPY = 8;

  private static final double FLOOR_BYTES_PER_SECOND = 3e6;
  private static final double NEAR_BYTES_PER_SECOND = 100e6;
  private static final long MAX_WAIT_MILLIS = 500;

  /** The floor is a guess, so a far hub offers others no more of it than this times its use. */
  private static final int OFFERED_OVER_USED = 3;

  private static final double LEAST_OFFERED_BYTES_PER_SECOND = 100e3;

  /** A queue on any one uplink holds up every proof, so a much thinner one is not worth using. */
  private static final int DWARFED_BY = 3;

  private final Weather weather;
  private final Turn turn;
  private final Ceiling ceiling;
  private final Budget own;
  private final Rate cluster;
  private final Rate servedRate;
  private final Rate ownRate;
  private final Rate relayRate;
  private long servedBytes;
  private long ownBytes;
  private long relayedBytes;
  private double offered = FLOOR_BYTES_PER_SECOND;
  private int peers;

  public Uplink(Weather weather, Turn turn) {
    this.weather = weather;
    this.turn = turn;
    this.own = new Budget(FLOOR_BYTES_PER_SECOND, 60, turn.millis());
    this.cluster = new Rate(turn.millis());
    this.servedRate = new Rate(turn.millis());
    this.ownRate = new Rate(turn.millis());
    this.relayRate = new Rate(turn.millis());
    this.ceiling = new Ceiling(weather, turn.millis());
  }

  /** What a peer's {@link Echo#room} stands for. */
  public static double spareBytesPerSecond(int room) {
    return 1000 * Math.pow(2, room / 8.0);
  }

  /** Takes the total of record bytes that this hub has stored, from every source. */
  public void tick(long clusterBytes, int peers) {
    long now = turn.millis();
    cluster.update(clusterBytes, now);
    servedRate.update(servedBytes, now);
    ownRate.update(ownBytes, now);
    relayRate.update(relayedBytes, now);
    double used = ownRate.perSecond() + relayRate.perSecond();
    double floor = weather.isNear() ? NEAR_BYTES_PER_SECOND : FLOOR_BYTES_PER_SECOND;
    int copiesToServe = Math.min(COPIES_TO_SERVE, peers / PEERS_FOR_EACH_COPY);
    double share = FAIR_SHARE_FACTOR * cluster.perSecond() - copiesToServe * servedRate.perSecond();
    ceiling.tick(used, own.perSecond(), share, now);
    weather.widths().setOwn(roomOf(ceiling.bytesPerSecond()));
    double wanted = Math.max(floor, weather.strain().isLaggard() ? 0 : share);
    own.setPerSecond(Math.min(ceiling.bytesPerSecond(), wanted));
    double tried = weather.isNear() ? floor : OFFERED_OVER_USED * used;
    offered =
        Math.min(own.perSecond(), Math.max(share, Math.max(tried, LEAST_OFFERED_BYTES_PER_SECOND)));
    this.peers = peers;
  }

  /** Whether this hub's own units bring less than that part of the cluster's records. */
  public boolean servesUnder(double part) {
    return servedRate.perSecond() < part * cluster.perSecond();
  }

  /** Of records from every source. */
  public double clusterBytesPerSecond() {
    return cluster.perSecond();
  }

  /** What our own records leave for relaying, on a logarithmic scale. */
  public int room() {
    double spare = offered - ownRate.perSecond();
    return weather.strain().isLaggard() || isDwarfed(spare) ? 0 : roomOf(spare);
  }

  /**
   * Near hubs relay only once a queue has shown that the link is thin. A burst that merely exceeds
   * the budget comes from a long linger, for lack of CPU, and relaying it would take more CPU.
   */
  public int affordableCopies(long bytes) {
    if (weather.isNear() && ceiling.bytesPerSecond() >= NEAR_BYTES_PER_SECOND) {
      return Wire.MAX_HUBS;
    }
    double copies = Math.min(Wire.MAX_HUBS, own.balance(turn.millis()) / Math.max(1, bytes));
    return copies < peers && isDwarfed(ceiling.bytesPerSecond()) ? 0 : (int) copies;
  }

  /** Counts our own records, and says how long to wait if the link is really full. */
  public long spend(int bundleBytes, int copies) {
    long bytes = (long) bundleBytes * copies;
    servedBytes += bundleBytes;
    ownBytes += bytes;
    own.spend((double) bytes, turn.millis());
    long waitMillis = own.debtMillis(turn.millis());
    // The budget is a guess, so a debt is paid by one wait at most, and only if there is a queue.
    own.spend(Math.min(0, own.balance(turn.millis())), turn.millis());
    return weather.uplinkCongested() ? Math.min(waitMillis, MAX_WAIT_MILLIS) : 0;
  }

  public void relayed(long bytes) {
    relayedBytes += bytes;
  }

  private static int roomOf(double bytesPerSecond) {
    return (int) Math.min(MAX_ROOM, 8 * Math.log(Math.max(1, bytesPerSecond / 1000)) / Math.log(2));
  }

  private boolean isDwarfed(double bytesPerSecond) {
    return DWARFED_BY * bytesPerSecond < spareBytesPerSecond(weather.widths().ampleRoom());
  }
}
