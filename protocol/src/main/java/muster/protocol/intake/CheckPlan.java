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
 * see a record. journal/flat-path.md has what each rule gains.
 */
public final class CheckPlan {
  /** About one commit, before which no reader could use the records anyway. */
  private static final long LEAST_PERIOD_MILLIS = 5;

  /**
   * How far readers may lag behind the disk of a busy hub, unless one of them waits. It grows with
   * the number of logs that a round must check.
   */
  private static final long FEW_LOGS_PERIOD_MILLIS = 250;

  private static final long MAX_PERIOD_MILLIS = 750;
  private static final double PERIOD_MILLIS_FOR_A_LOG = 0.6;

  /** At lower rates few units write twice in a period, so it is shorter in proportion. */
  private static final double BUSY_RECORDS_PER_SECOND = 10_000;

  /** The most that a fresh read's first round is put off, since its witnesses may be near ones. */
  private static final long MAX_LEAD_MILLIS = 50;

  /**
   * A fresh read that takes longer may need more than it seemed to, so it gets whole rounds too.
   */
  private static final int AIMED_ROUND_TRIPS = 3;

  /** They are this share of its wait apart, since the hub may be late for want of CPU. */
  private static final double LATE_SPACING = 0.5;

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
  private long aimedAtMillis = LONG_AGO;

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
    if (recordsPerSecond.getAsDouble() < BUSY_RECORDS_PER_SECOND / 2) {
      return;
    }
    askedAtMillis = turn.millis();
    if (askedAtMillis >= aimUntilMillis) {
      long spareMillis = roundTripMillis - onDisk.uncheckedLogs() * Costs.SIGNATURE / 1_000;
      long arrivalMillis = Math.min(roundTripMillis / 2, MAX_LEAD_MILLIS);
      aimFromMillis = askedAtMillis + Math.clamp(spareMillis, 0, arrivalMillis);
    }
    aimUntilMillis = askedAtMillis + AIMED_ROUND_TRIPS * roundTripMillis;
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
    return Math.min(
        wholeDueAtMillis(), aims ? aimedAtMillis + LEAST_PERIOD_MILLIS : Long.MAX_VALUE);
  }

  /** The writes for a round that begins now. */
  List<Write> next(boolean whole) {
    if (whole || turn.millis() >= wholeDueAtMillis()) {
      wholeAtMillis = turn.millis();
      return onDisk.newestUnchecked();
    }
    aimedAtMillis = turn.millis();
    if (followsWitnesses()) {
      witnesses.get().forEach(this::follow);
    }
    awaited.clear(onDisk.holdings().count(), Integer.MAX_VALUE);
    for (int at = awaited.nextSetBit(0); at >= 0; at = awaited.nextSetBit(at + 1)) {
      awaited.set(at, sizes[at] > Branch.longest(onDisk.stateAt(at).checked));
    }
    return awaited.stream()
        .mapToObj(onDisk::stateAt)
        .map(Write::new)
        .filter(Write::isUnchecked)
        .toList();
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
    long forReadMillis = wholeAtMillis < aimFromMillis ? aimFromMillis : lateRoundAtMillis();
    return readWaits ? Math.clamp(forReadMillis, soonestMillis, latestMillis) : latestMillis;
  }

  private long lateRoundAtMillis() {
    return aimUntilMillis == LONG_AGO || wholeAtMillis < aimUntilMillis
        ? aimUntilMillis
        : wholeAtMillis + (long) (LATE_SPACING * (wholeAtMillis - askedAtMillis));
  }

  private long periodMillis() {
    long busyMillis =
        Math.clamp(
            (long) (PERIOD_MILLIS_FOR_A_LOG * onDisk.uncheckedLogs()),
            FEW_LOGS_PERIOD_MILLIS,
            MAX_PERIOD_MILLIS);
    double share = recordsPerSecond.getAsDouble() / BUSY_RECORDS_PER_SECOND;
    return Math.clamp((long) (share * busyMillis), LEAST_PERIOD_MILLIS, busyMillis);
  }
}
