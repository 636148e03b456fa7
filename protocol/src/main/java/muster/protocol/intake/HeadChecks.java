package muster.protocol.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.protocol.intake.LogsOnDisk.Write;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import org.jspecify.annotations.Nullable;

/**
 * Has the heads of bundles checked off the protocol's thread, one round at a time. As a rule a
 * bundle is stored first, and a round checks the newest heads that {@link CheckPlan} names. A hub
 * that has lately met a bad head keeps bundles back until a round has checked them.
 */
public final class HeadChecks {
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

  private final LogsOnDisk onDisk;
  private final UncheckedRuns unchecked;
  private final CheckPlan plan;
  private final BiConsumer<Bundle, WorkShare> take;
  private final Turn turn;
  private final Deque<Arrival> waiting = new ArrayDeque<>();
  private @Nullable Round round;
  private long waitingBytes;

  /** {@code take} is given each bundle, once it may be stored, with the share that pays for it. */
  public HeadChecks(
      LogsOnDisk onDisk,
      Intake intake,
      CheckPlan plan,
      BiConsumer<Bundle, WorkShare> take,
      Turn turn) {
    this.onDisk = onDisk;
    this.unchecked = intake.unchecked();
    this.plan = plan;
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
      // An ask is answered only from checked records.
      for (Entry ask : bundle.asks()) {
        plan.await(ask.unit(), ask.size() <= onDisk.writtenSize(ask.unit()) ? ask.size() : 0);
      }
    }
  }

  /** Says whether a log has been cut back since the last call. */
  public boolean pollCutBack() {
    return unchecked.pollCutBack();
  }

  public long dueAtMillis() {
    if (round != null || (waiting.isEmpty() && unchecked.runs() == 0)) {
      return Long.MAX_VALUE;
    }
    return isUrgent() ? turn.millis() : plan.dueAtMillis();
  }

  private boolean isUrgent() {
    return !waiting.isEmpty()
        || unchecked.isWary()
        || unchecked.runs() >= UncheckedRuns.MAX_RUNS / 8 * 7;
  }

  /** Begins the round that is due, or a whole one if none is. */
  public void begin() {
    boolean whole = isUrgent() || turn.millis() < plan.dueAtMillis();
    List<Write> writes = plan.next(whole);
    if (writes.isEmpty() && !whole) {
      return;
    }
    List<Arrival> arrivals = new ArrayList<>();
    for (int runs = 0; runs < MAX_RUNS_IN_A_ROUND && !waiting.isEmpty(); ) {
      arrivals.add(waiting.removeFirst());
      runs += arrivals.getLast().bundle().runs().size();
    }
    List<Bundle> joined = NewestHeads.join(arrivals.stream().map(Arrival::bundle).toList());
    List<Head> heads = new ArrayList<>();
    writes.forEach(write -> heads.add(write.head()));
    joined.stream()
        .flatMap(bundle -> bundle.runs().stream())
        .filter(run -> !run.records().isEmpty())
        .forEach(run -> heads.add(run.head()));
    round = new Round(writes, arrivals, joined);
    turn.emit(new Effect.Check(onDisk.roster(), heads));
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
}
