package muster.transport.mesh;

import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import muster.transport.rate.RateMeter;
import muster.transport.rate.TokenBucket;

/** How many copies of its own records a hub sends, before it leaves the rest to relays. */
final class CopyBudget {
  /** The share of the uplink for own copies. The rest is for control, bursts and relaying. */
  private static final double OWN_SHARE = 0.45;

  /** Beyond a rate that costs little, they stay within this share of what every hub receives. */
  private static final double OWN_STREAMS = 1.0;

  private static final double CHEAP_BYTES_PER_SECOND = 12e6;

  /** The same two limits, for just enough copies to save records in one hop. */
  private static final double SAVING_SHARE = 0.7;

  private static final double SAVING_STREAMS = 1.5;

  /** A hub that saves in one hop may pass those by this much, or chance would make it alternate. */
  private static final double SAVING_MARGIN = 1.12;

  /** Without this many more first-hand, a save would mostly wait for the relays all the same. */
  private static final double SPARE_SAVERS = 0.15;

  /** Too few to save in one hop are of no more use than this many. */
  static final int MAX_RELAYS = 6;

  /** Copies that would take the uplink longer than this are quicker through relays. */
  private static final long BURST_MILLIS = 100;

  /** For each tick. A hub that gets some bundles first-hand and some not gets them out of order. */
  private static final double GAIN = 0.05;

  /**
   * A delay that most hubs see at once is in the relays' way too. The budget stays as it was for as
   * long as the pacer may need to tell a longer path from a full uplink.
   */
  private static final int GENERAL_DELAY_MILLIS = 50;

  private static final long HOLD_MILLIS = 2_000;

  /** A queue in the uplink delays receipts and inventories too, which a wait to send does not. */
  private static final int QUEUE_WEIGHT = 3;

  private final TokenBucket bursts;
  private final RateMeter own;
  private double usualBytesPerSecond;
  private double savingBytesPerSecond;
  private long promptAtMillis;
  private boolean oneHop;
  private int savers = Integer.MAX_VALUE;

  CopyBudget(double uplinkBytesPerSecond, long nowMillis) {
    this.usualBytesPerSecond = OWN_SHARE * uplinkBytesPerSecond;
    this.bursts = new TokenBucket(usualBytesPerSecond, BURST_MILLIS, nowMillis);
    this.promptAtMillis = nowMillis;
    this.own = new RateMeter(Mesh.USE_MEMORY_MILLIS, nowMillis);
  }

  /** A record is saved once so many other hubs hold it. */
  void setSavers(int hubs) {
    savers = hubs + (int) (SPARE_SAVERS * hubs);
  }

  void follow(LinkState links, double streamBytesPerSecond, long strainMillis, long nowMillis) {
    if (links.median(HubLoad::downlinkMillis) <= GENERAL_DELAY_MILLIS) {
      promptAtMillis = nowMillis;
    } else if (nowMillis - promptAtMillis < HOLD_MILLIS) {
      return;
    }
    double uplink = links.uplinkBytesPerSecond();
    // Beside far wider hubs, a thin one does better to keep its link clear.
    double usable = uplink * Math.min(1, 2 * uplink / links.relaysRoomBytesPerSecond());
    // An uplink that has never been full is overrated, and a queue in it is the first sign of that.
    long queueMillis = (long) QUEUE_WEIGHT * links.uplinkQueueMillis();
    double discount =
        Mesh.discount(links.own().sendWaitMillis() / 2 + Math.max(0, strainMillis) + queueMillis);
    double usual =
        Math.min(
            OWN_SHARE * usable,
            Math.max(CHEAP_BYTES_PER_SECOND, OWN_STREAMS * streamBytesPerSecond));
    double saving =
        Math.min(
            SAVING_SHARE * usable,
            Math.max(CHEAP_BYTES_PER_SECOND, SAVING_STREAMS * streamBytesPerSecond));
    bursts.setPerSecond(usual * discount);
    usualBytesPerSecond += GAIN * (usual * discount - usualBytesPerSecond);
    savingBytesPerSecond += GAIN * (saving * discount - savingBytesPerSecond);
  }

  /**
   * Whether so many copies are to go to the first hubs of a list, and not to any that can relay.
   */
  boolean savesInOneHop(int copies) {
    return copies > MAX_RELAYS && copies >= savers;
  }

  /**
   * Says how many of so many hubs get a message first-hand, and counts those copies.
   *
   * @param otherCopies those that go in any case
   */
  int take(int messageBytes, int hubs, int otherCopies, long nowMillis) {
    own.add(messageBytes, nowMillis);
    double affordable = bursts.balance(nowMillis) / messageBytes;
    long now = (long) affordable - otherCopies;
    long lasting = (long) (usualBytesPerSecond / own.perSecond(nowMillis)) - otherCopies;
    long stretched =
        (long) ((oneHop ? SAVING_MARGIN : 1) * savingBytesPerSecond / own.perSecond(nowMillis))
            - otherCopies;
    int steady = Math.clamp(Math.min(now, Math.max(lasting, Math.min(stretched, savers))), 0, hubs);
    oneHop = savesInOneHop(steady);
    int copies = oneHop ? steady : now >= hubs ? hubs : Math.clamp(now, 1, MAX_RELAYS);
    // The copies that must go are not held against later messages.
    int charged = otherCopies + (oneHop ? Math.clamp(lasting, 0, copies) : copies);
    bursts.spend(Math.clamp(affordable, 0, charged) * messageBytes, nowMillis);
    return copies;
  }
}
