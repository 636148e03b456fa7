package muster.protocol.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.protocol.intake.Ledger.Write;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.wire.PeerMessage.Bundle;
import org.jspecify.annotations.Nullable;

/**
 * Has the heads of bundles checked off the protocol's thread, one round at a time. As a rule a
 * bundle is stored first, and a round checks each log's newest head. A hub that has lately met a
 * bad head keeps bundles back until a round has checked them.
 */
public final class HeadChecks {
  /**
   * How far readers may lag behind the disk of a busy hub, unless one of them waits. Between these
   * it grows with the number of logs that a round must check. journal/flat-path.md has the gains.
   */
  private static final long FEW_LOGS_PERIOD_MILLIS = 250;

  private static final long MAX_PERIOD_MILLIS = 750;
  private static final double MILLIS_FOR_A_LOG = 0.6;

  /** About one commit, before which no reader could use the records anyway. */
  private static final long LEAST_PERIOD_MILLIS = 5;

  /** At lower rates few units write twice in a period, so it is shorter in proportion. */
  private static final double BUSY_RECORDS_PER_SECOND = 10_000;

  /** Past this, bundles are checked on the protocol's thread, which then reads more slowly. */
  private static final long MAX_WAITING_BYTES = 16 << 20;

  /** The bundles of a round are taken in one go, which must not hold up that thread. */
  private static final int MAX_RUNS_IN_A_ROUND = 1_000;

  /** A check counts as this much, so that no more than 4,096 wait. */
  private static final int CHECK_BYTES = 4 << 10;

  /** About what an ask or a heartbeat takes on the heap. */
  private static final int ENTRY_BYTES = 256;

  private record Arrival(Bundle bundle, WorkShare share, long bytes) {}

  private record Round(List<Write> writes, List<Arrival> arrivals, List<Bundle> joined) {}

  private final Ledger ledger;
  private final UncheckedRuns unchecked;
  private final DoubleSupplier recordsPerSecond;
  private final BiConsumer<Bundle, WorkShare> take;
  private final Turn turn;
  private final Deque<Arrival> waiting = new ArrayDeque<>();

  /** Logs for which a receipt waits. They get a round of their own, if no whole one is due. */
  private final Set<LogState> asked = new LinkedHashSet<>();

  private @Nullable Round round;
  private long waitingBytes;
  private long begunAtMillis = Long.MIN_VALUE / 2;
  private boolean readWaits;

  /** {@code take} is given each bundle, once it may be stored, with the share that pays for it. */
  public HeadChecks(
      Ledger ledger,
      Intake intake,
      DoubleSupplier recordsPerSecond,
      BiConsumer<Bundle, WorkShare> take,
      Turn turn) {
    this.ledger = ledger;
    this.unchecked = intake.unchecked();
    this.recordsPerSecond = recordsPerSecond;
    this.take = take;
    this.turn = turn;
  }

  public void arrived(Bundle bundle, WorkShare share) {
    if (unchecked.isWary() && bundle.carriesRecords() && waitingBytes < MAX_WAITING_BYTES) {
      long bytes =
          bundle.runs().stream().mapToLong(run -> (long) CHECK_BYTES + run.heapBytes()).sum()
              + (long) ENTRY_BYTES * (bundle.asks().size() + bundle.heartbeats().size());
      waiting.add(new Arrival(bundle, share, bytes));
      waitingBytes += bytes;
    } else {
      take.accept(bundle, share);
      bundle.asks().forEach(this::hurry);
    }
  }

  /** An ask is answered only from checked records. */
  private void hurry(Entry ask) {
    LogState log = ledger.find(ask.unit());
    if (log != null && ask.size() <= log.size && ask.size() > Branch.longest(log.checked)) {
      asked.add(log);
    }
  }

  public void setReadWaits(boolean waits) {
    readWaits = waits;
  }

  /** Says whether a log has been cut back since the last call. */
  public boolean pollCutBack() {
    return unchecked.pollCutBack();
  }

  public long dueAtMillis() {
    if (round != null || (waiting.isEmpty() && unchecked.runs() == 0)) {
      return Long.MAX_VALUE;
    }
    return asked.isEmpty() ? wholeRoundAtMillis() : begunAtMillis;
  }

  private long wholeRoundAtMillis() {
    boolean urgent = unchecked.isWary() || unchecked.runs() >= UncheckedRuns.MAX_RUNS / 2;
    return urgent || !waiting.isEmpty() ? begunAtMillis : begunAtMillis + periodMillis();
  }

  public void begin() {
    List<Arrival> arrivals = new ArrayList<>();
    for (int runs = 0; runs < MAX_RUNS_IN_A_ROUND && !waiting.isEmpty(); ) {
      arrivals.add(waiting.removeFirst());
      runs += arrivals.getLast().bundle().runs().size();
    }
    List<Bundle> joined = NewestHeads.join(arrivals.stream().map(Arrival::bundle).toList());
    boolean whole = asked.isEmpty() || turn.millis() >= wholeRoundAtMillis();
    List<Write> writes =
        whole
            ? ledger.newestUnchecked()
            : asked.stream().map(Write::new).filter(Write::isUnchecked).toList();
    asked.clear();
    List<Head> heads = new ArrayList<>();
    writes.forEach(write -> heads.add(write.head()));
    joined.stream()
        .flatMap(bundle -> bundle.runs().stream())
        .filter(run -> !run.records().isEmpty())
        .forEach(run -> heads.add(run.head()));
    round = new Round(writes, arrivals, joined);
    begunAtMillis = whole ? turn.millis() : begunAtMillis;
    turn.emit(new Effect.Check(ledger.roster(), heads));
  }

  public void finish() {
    Round done = round;
    round = null;
    if (done != null) {
      done.writes().forEach(unchecked::check);
      for (int i = 0; i < done.arrivals().size(); i++) {
        waitingBytes -= done.arrivals().get(i).bytes();
        take.accept(done.joined().get(i), done.arrivals().get(i).share());
      }
    }
  }

  /** Checks all that is stored, here and now. */
  public void settleAll() {
    unchecked.settleAll();
  }

  private long periodMillis() {
    double share = readWaits ? 0 : recordsPerSecond.getAsDouble() / BUSY_RECORDS_PER_SECOND;
    long busyMillis =
        Math.clamp(
            (long) (MILLIS_FOR_A_LOG * ledger.uncheckedLogs()),
            FEW_LOGS_PERIOD_MILLIS,
            MAX_PERIOD_MILLIS);
    return Math.clamp((long) (share * busyMillis), LEAST_PERIOD_MILLIS, busyMillis);
  }
}
