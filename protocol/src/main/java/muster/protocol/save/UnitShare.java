package muster.protocol.save;

import java.util.function.Consumer;
import muster.proof.log.Run;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Hello;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/** One unit's part of a hub's intake: what it has had lately, and the credit that it was given. */
final class UnitShare {
  private static final long RATE_MEMORY_MILLIS = 300;

  /** A unit may have this long's worth of its own rate unanswered, which covers a round trip. */
  private static final long CREDIT_MILLIS = 800;

  /**
   * And what it writes while it gathers a batch, and while that meets the hub's lag so many times.
   */
  private static final int LAGS_TO_ACCEPT = 3;

  private static final long MADE_MEMORY_MILLIS = 2_000;

  /** What a unit makes between two batches counts up to this. */
  private static final long MAX_MADE_BYTES = 128 << 10;

  /** A unit whose last hub has just failed brings up to so much, which is no backlog. */
  private static final int RESUMED_BYTES = 4 << 10;

  private static final int RESUMED_SECONDS = 3;

  /** While a unit is asked for patience, that is said again at most this often. */
  private static final long RENEW_MILLIS = 250;

  private static final long HELD_PATIENCE_MILLIS = 1_000;

  /** Less than this is within the patience that a unit has unasked. */
  private static final long NEGLIGIBLE_MILLIS = 100;

  /** A busy unit compares quotes this finely. */
  private static final long FINE_MILLIS = 15;

  private final RateMeter taken;
  private final RateMeter made;
  private long madeRecords = Long.MAX_VALUE;

  /** Whether the unit keeps to what its own link carries, so that its credit is only memory. */
  boolean pacesItself;

  private long heldAtMillis = Long.MIN_VALUE / 2;
  private long oldRecords;
  private double behindBytes;
  private long tookAtMillis;
  private double resumableBytes;
  private boolean returning;
  private @Nullable Credit given;
  private long givenAtMillis;

  UnitShare(long nowMillis) {
    this.taken = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.made = new RateMeter(MADE_MEMORY_MILLIS, nowMillis);
  }

  /** The records that a unit has made by its hello are all old. It goes on at the rate it says. */
  void began(long records, double bytesPerSecond, long nowMillis) {
    given = null;
    madeRecords = records;
    oldRecords = records;
    tookAtMillis = nowMillis;
    resumableBytes = bytesPerSecond == 0 ? 0 : RESUMED_BYTES + RESUMED_SECONDS * bytesPerSecond;
    made.set(bytesPerSecond, nowMillis);
    taken.set(bytesPerSecond, nowMillis);
  }

  /** The hubs were away, and not the unit, so its backlog is no reason to give way to others. */
  void excuseBacklog() {
    oldRecords = 0;
  }

  /** Learns from a batch that has just come how many records the unit has made since the last. */
  void saw(Append append, long nowMillis) {
    Run run = append.run();
    if (append.wantsReceipts() && !run.records().isEmpty()) {
      long records = run.end() + append.behind();
      long freshBytes =
          Math.clamp(records - madeRecords, 0, MAX_MADE_BYTES)
              * run.byteSize()
              / run.records().size();
      made.add(Math.min(MAX_MADE_BYTES, freshBytes), nowMillis);
      madeRecords = records;
      behindBytes = (double) append.behind() * run.byteSize() / run.records().size();
    }
  }

  /** Whether a batch is part of what the unit wrote while it had no hub, or is behind that. */
  boolean isReturning(Append append) {
    Run run = append.run();
    if (run.start() < oldRecords && !run.records().isEmpty()) {
      double oldBytes = (double) (oldRecords - run.start()) * run.byteSize() / run.records().size();
      returning |= oldBytes > resumableBytes;
    }
    boolean was = returning;
    returning &= append.behind() > 0;
    return was;
  }

  void took(int bytes, long nowMillis) {
    taken.add(bytes, nowMillis);
    tookAtMillis = nowMillis;
  }

  long idleMillis(long nowMillis) {
    return nowMillis - tookAtMillis;
  }

  /**
   * Whether the unit has more left to send, with what is held here, than it writes in that time.
   */
  boolean isBehindBy(int seconds, long heldBytes, long nowMillis) {
    return behindBytes + heldBytes > seconds * made.perSecond(nowMillis);
  }

  double bytesPerSecond(long nowMillis) {
    return taken.perSecond(nowMillis);
  }

  double writtenBytesPerSecond(long nowMillis) {
    return made.perSecond(nowMillis);
  }

  boolean isHeldTooTightly(Credit shared) {
    return given != null
        && (given.batchMillis() > shared.batchMillis()
            || given.bytes() < Math.min(shared.bytes(), Credit.FIRST_BYTES));
  }

  /** Sends the unit its credit, if what it was last told is well off. */
  void renew(
      Credit shared,
      long excessMillis,
      long lagMillis,
      boolean held,
      long nowMillis,
      Consumer<Credit> send) {
    // Thousands of units may await their saves, and credit is of no use to one that sends nothing.
    if (!held && given != null && givenAtMillis > tookAtMillis + HELD_PATIENCE_MILLIS) {
      return;
    }
    long patienceMillis = Math.max(shared.patienceMillis(), held ? HELD_PATIENCE_MILLIS : 0);
    boolean busy = made.perSecond(nowMillis) >= Hello.BUSY_BYTES_PER_SECOND;
    heldAtMillis = held ? nowMillis : heldAtMillis;
    boolean rationed = !pacesItself || nowMillis - heldAtMillis < HELD_PATIENCE_MILLIS;
    double takenPerMilli = bytesPerSecond(nowMillis) / 1000;
    double wantedPerMilli = Math.max(takenPerMilli, made.perSecond(nowMillis) / 1000);
    long byRate =
        (long)
                (takenPerMilli * CREDIT_MILLIS
                    + wantedPerMilli * (shared.batchMillis() + LAGS_TO_ACCEPT * lagMillis))
            + Math.min(shared.bytes(), Credit.FIRST_BYTES);
    Credit next =
        new Credit(
            rationed ? byRate : Math.max(byRate, shared.bytes()),
            shared.batchMillis(),
            patienceMillis < NEGLIGIBLE_MILLIS ? 0 : patienceMillis,
            shared.saveMillis() + (busy ? excessMillis : 0));
    Credit last = given;
    boolean due =
        last == null
            || next.bytes() > 1.5 * last.bytes()
            || (shared.bytes() < Credit.FIRST_BYTES && last.bytes() > 4 * next.bytes())
            || (nowMillis - givenAtMillis >= renewMillis(last) && isNews(last, next, busy));
    if (due) {
      given = next;
      givenAtMillis = nowMillis;
      send.accept(next);
    }
  }

  private boolean isNews(Credit last, Credit next, boolean busy) {
    if (last.bytes() > 2 * next.bytes()
        || differ(last.batchMillis(), next.batchMillis())
        || (busy && Math.abs(last.saveMillis() - next.saveMillis()) > FINE_MILLIS)) {
      return true;
    }
    // Units of 0.4.1 forget a plea for patience. Others keep it, and need only its rough size.
    long lastMillis = last.patienceMillis() + 2 * last.saveMillis();
    long nextMillis = next.patienceMillis() + 2 * next.saveMillis();
    return (pacesItself && Math.min(last.patienceMillis(), next.patienceMillis()) > 0)
        ? Math.max(lastMillis, nextMillis) > 2 * Math.min(lastMillis, nextMillis)
        : next.patienceMillis() > 0 || differ(last.saveMillis(), next.saveMillis());
  }

  /** Each credit is a packet, and a hub that asks for much patience has none to spare. */
  private static long renewMillis(Credit last) {
    return Math.clamp(2 * last.patienceMillis(), RENEW_MILLIS, HELD_PATIENCE_MILLIS - RENEW_MILLIS);
  }

  private static boolean differ(long one, long other) {
    return 5 * Math.abs(one - other) > Math.max(one, other);
  }
}
