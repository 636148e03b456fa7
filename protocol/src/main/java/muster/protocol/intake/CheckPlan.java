package muster.protocol.intake;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import muster.protocol.Moment;
import muster.protocol.intake.LogsOnDisk.Write;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/**
 * Which logs have their newest heads checked, and when. A whole round has all that have grown, and
 * an aimed one only those with records that somebody waits for. It decides only how soon readers
 * see a record. journal/flat-path.md, rounds-of-checks.md and checks-in-a-crowd.md have the gains.
 */
public final class CheckPlan {
  /** About one commit, before which no reader could use the records anyway. */
  private static final long LEAST_PERIOD_MILLIS = 5;

  /**
   * How far readers may lag behind the disk of a busy hub, unless one of them waits. Between these
   * bounds it grows with the number of logs that a round must check.
   */
  private static final long FEW_LOGS_PERIOD_MILLIS = 250;

  private static final long MANY_LOGS_PERIOD_MILLIS = 750;
  private static final long PERIOD_MILLIS_FOR_A_LOG = 1;

  /** With thousands of logs, checks are a hub's largest cost, so the upper bound grows too. */
  private static final long CROWD_PERIOD_MILLIS = 1_500;

  private static final long LOGS_OF_A_CROWD = 3_750;

  /** At lower rates few units write twice in a period, so it is shorter in proportion. */
  private static final double BUSY_RECORDS_PER_SECOND = 10_000;

  /**
   * An aimed round looks at every awaited log, and a hub that is behind a crowd awaits thousands.
   */
  private static final int AWAITED_LOGS_FOR_A_MILLI = 128;

  /** The most that a fresh read's first round is put off, since its witnesses may be near ones. */
  private static final long MAX_LEAD_MILLIS = 50;

  /** A witness that takes longer than both of these to answer a fresh read is late. */
  private static final int ANSWER_ROUND_TRIPS = 3;

  private static final long ANSWER_MILLIS = 250;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final LogsOnDisk onDisk;
  private final Supplier<List<WitnessLog>> witnesses;
  private final DoubleSupplier recordsPerSecond;
  private final Turn turn;

  /** The ordinals of the logs that are waited for, each up to its place in {@link #sizes}. */
  private final BitSet awaited = new BitSet();

  private long[] sizes = {};

  /** By hub, the inventory whose records are awaited already. */
  private final Map<Integer, ReceivedInventory> followed = new HashMap<>();

  private boolean readWaits;
  private boolean peerWaits;
  private long wholeAtMillis = LONG_AGO;
  private long aimAtMillis = LONG_AGO;

  // While fresh reads wait: when the last began, and the span in which they get one whole round.
  private long askedAtMillis = LONG_AGO;
  private long aimFromMillis = LONG_AGO;
  private long aimUntilMillis = LONG_AGO;

  public CheckPlan(
      LogsOnDisk onDisk,
      Supplier<List<WitnessLog>> witnesses,
      DoubleSupplier recordsPerSecond,
      Turn turn) {
    this.onDisk = onDisk;
    this.witnesses = witnesses;
    this.recordsPerSecond = recordsPerSecond;
    this.turn = turn;
  }

  /** Says whether a reader waits for a proof, and whether a peer does for a confirmation. */
  public void setWaiting(boolean read, boolean peer) {
    if (readWaits && !read) {
      aimFromMillis = LONG_AGO;
      aimUntilMillis = LONG_AGO;
      followed.clear();
    }
    if (read && !readWaits && isBusy() && aimUntilMillis == LONG_AGO) {
      // Word of a fresh read may come just after its reader has begun to wait.
      aimFromMillis = turn.millis() + LEAST_PERIOD_MILLIS;
    }
    if ((readWaits || peerWaits) && !read && !peer) {
      awaited.clear();
    }
    readWaits = read;
    peerWaits = peer;
  }

  /**
   * A read needs so many records of that log, and what peers hold when its request reaches them.
   * Most of that comes here at the same time, so one whole round is put off until then.
   */
  public void freshRead(long unit, long size, long roundTripMillis) {
    if (!isBusy()) {
      return;
    }
    askedAtMillis = turn.millis();
    if (askedAtMillis >= aimUntilMillis) {
      long spareMillis = roundTripMillis - onDisk.uncheckedLogs() * Costs.SIGNATURE / 1_000;
      long arrivalMillis = Math.min(roundTripMillis / 2, MAX_LEAD_MILLIS);
      aimFromMillis = askedAtMillis + Math.clamp(spareMillis, 0, arrivalMillis);
    }
    aimUntilMillis = askedAtMillis + ANSWER_ROUND_TRIPS * roundTripMillis + ANSWER_MILLIS;
    await(unit, size);
  }

  /** Has a log checked whenever it grows, until so many of its records are. */
  public void await(long unit, long size) {
    LogState log = onDisk.find(unit);
    if (log != null && log.ordinal >= 0 && size > Branch.longest(log.checked)) {
      awaitAt(log.ordinal, size);
    }
  }

  long dueAtMillis() {
    boolean aims = !awaited.isEmpty() || followsWitnesses();
    return Math.min(wholeDueAtMillis(), aims ? aimAtMillis : Long.MAX_VALUE);
  }

  /** The writes for a round that begins now. */
  List<Write> next(boolean whole) {
    if (whole || turn.millis() >= wholeDueAtMillis()) {
      wholeAtMillis = turn.millis();
      return onDisk.newestUnchecked();
    }
    if (followsWitnesses()) {
      witnesses.get().forEach(this::follow);
    }
    awaited.clear(onDisk.holdings().count(), Integer.MAX_VALUE);
    for (int at = awaited.nextSetBit(0); at >= 0; at = awaited.nextSetBit(at + 1)) {
      awaited.set(at, sizes[at] > Branch.longest(onDisk.stateAt(at).checked));
    }
    aimAtMillis =
        turn.millis()
            + Math.max(LEAST_PERIOD_MILLIS, awaited.cardinality() / AWAITED_LOGS_FOR_A_MILLI);
    return awaited.stream()
        .mapToObj(onDisk::stateAt)
        .map(Write::new)
        .filter(Write::isUnchecked)
        .toList();
  }

  private boolean isBusy() {
    return recordsPerSecond.getAsDouble() >= BUSY_RECORDS_PER_SECOND / 2;
  }

  private boolean followsWitnesses() {
    return readWaits && aimUntilMillis != LONG_AGO && wholeAtMillis >= aimFromMillis;
  }

  /**
   * Awaits what a hub listed when it first answered the last read, or, until that is late, what it
   * has listed so far.
   */
  private void follow(WitnessLog witness) {
    List<ReceivedInventory> all = witness.inventories();
    int index = all.size() - 1;
    while (index > 0 && answers(all.get(index - 1))) {
      index--;
    }
    if (index >= 0 && (turn.millis() < aimUntilMillis || answers(all.get(index)))) {
      ReceivedInventory listed = all.get(index);
      if (!listed.equals(followed.put(listed.hub(), listed))) {
        listed.sizes().above(onDisk.holdings().sizes()).stream()
            .takeWhile(ordinal -> ordinal < onDisk.holdings().count())
            .forEach(ordinal -> awaitAt(ordinal, listed.sizeAt(ordinal)));
      }
    }
  }

  private boolean answers(ReceivedInventory inventory) {
    Moment after = inventory.after();
    return after != null && after.millis() > askedAtMillis;
  }

  private void awaitAt(int ordinal, long size) {
    if (ordinal >= sizes.length) {
      sizes = Arrays.copyOf(sizes, onDisk.holdings().count());
    }
    sizes[ordinal] = Math.max(size, awaited.get(ordinal) ? sizes[ordinal] : 0);
    awaited.set(ordinal);
  }

  private long wholeDueAtMillis() {
    long soonestMillis = wholeAtMillis + LEAST_PERIOD_MILLIS;
    long latestMillis = wholeAtMillis + periodMillis();
    return readWaits && !followsWitnesses()
        ? Math.clamp(aimFromMillis, soonestMillis, latestMillis)
        : latestMillis;
  }

  private long periodMillis() {
    long logs = onDisk.uncheckedLogs();
    long mostMillis =
        Math.clamp(
            CROWD_PERIOD_MILLIS * logs / LOGS_OF_A_CROWD,
            MANY_LOGS_PERIOD_MILLIS,
            CROWD_PERIOD_MILLIS);
    long busyMillis =
        Math.clamp(PERIOD_MILLIS_FOR_A_LOG * logs, FEW_LOGS_PERIOD_MILLIS, mostMillis);
    double share = recordsPerSecond.getAsDouble() / BUSY_RECORDS_PER_SECOND;
    return Math.clamp((long) (share * busyMillis), LEAST_PERIOD_MILLIS, busyMillis);
  }
}
