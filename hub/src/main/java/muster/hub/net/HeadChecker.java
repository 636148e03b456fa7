package muster.hub.net;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.intake.DeferredBundles.Arrival;
import muster.protocol.intake.NewestHeads;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Pulled;
import org.jspecify.annotations.Nullable;

/**
 * Hashes peers' records and checks their heads off the loop, where they would be half of all the
 * work at peak. It decides nothing: records and signatures remember the outcome, and the node finds
 * the work done when it makes its own checks.
 */
final class HeadChecker {
  /** At most 100 ms of work. Past it the loop does its own, and so reads more slowly. */
  private static final int MAX_WAITING_RUNS = 4_000;

  /** The loop takes all that were checked together in one go, and must not be held up by it. */
  private static final int MAX_RUNS_AT_ONCE = 1_000;

  private record Waiting(List<Arrival> arrivals, Consumer<Arrival> deliver) {}

  private record Lane(Executor thread, Queue<Waiting> waiting) {}

  private final Threads threads;
  private final Supplier<@Nullable Roster> roster;
  private final List<Lane> lanes;
  private final AtomicInteger waitingRuns = new AtomicInteger();

  HeadChecker(Threads threads, Supplier<@Nullable Roster> roster) {
    this.threads = threads;
    this.roster = roster;
    lanes =
        threads.checkers.stream()
            .map(thread -> new Lane(thread, new ConcurrentLinkedQueue<>()))
            .toList();
  }

  /** Starts the work, which {@code deliver} follows on the loop, for each bundle. */
  void prepare(List<Arrival> arrivals, Consumer<Arrival> deliver) {
    List<List<Arrival>> byLane = lanes.stream().<List<Arrival>>map(_ -> new ArrayList<>()).toList();
    for (Arrival arrival : arrivals) {
      if (admits(arrival.bundle().runs())) {
        // Each origin keeps to one thread, so that its bundles stay in order.
        byLane.get(arrival.bundle().origin() % lanes.size()).add(arrival);
      } else {
        threads.onLoop(() -> deliver.accept(arrival));
      }
    }
    for (int i = 0; i < lanes.size(); i++) {
      Lane lane = lanes.get(i);
      if (!byLane.get(i).isEmpty()) {
        // All at once, or the thread would start on the first before it could be joined.
        lane.waiting().add(new Waiting(byLane.get(i), deliver));
        lane.thread().execute(() -> checkWaiting(lane));
      }
    }
  }

  /** The same for an answer to a pull. False if it will not. */
  boolean prepare(Pulled pulled, Runnable deliver) {
    if (!admits(pulled.runs())) {
      return false;
    }
    lanes
        .getFirst()
        .thread()
        .execute(() -> {
          check(pulled.runs());
          threads.onLoop(deliver);
        });
    return true;
  }

  private boolean admits(List<Run> runs) {
    if (runs.isEmpty() || waitingRuns.get() > MAX_WAITING_RUNS) {
      return false;
    }
    waitingRuns.addAndGet(runs.size());
    return true;
  }

  private void checkWaiting(Lane lane) {
    List<Waiting> taken = new ArrayList<>();
    List<Bundle> bundles = new ArrayList<>();
    for (int runs = 0; runs < MAX_RUNS_AT_ONCE && !lane.waiting().isEmpty(); ) {
      taken.add(lane.waiting().remove());
      for (Arrival arrival : taken.getLast().arrivals()) {
        bundles.add(arrival.bundle());
        runs += arrival.bundle().runs().size();
      }
    }
    if (taken.isEmpty()) {
      return;
    }
    List<Bundle> joined = NewestHeads.join(bundles);
    joined.forEach(bundle -> check(bundle.runs()));
    threads.onLoop(() -> {
      Iterator<Bundle> checked = joined.iterator();
      for (Waiting each : taken) {
        each.arrivals().forEach(arrival -> each.deliver().accept(arrival.with(checked.next())));
      }
    });
  }

  private void check(List<Run> runs) {
    Roster known = roster.get();
    for (Run run : runs) {
      run.records().forEach(FieldRecord::leafHash);
      VerifyingKey key = known == null ? null : known.keyOf(run.unit());
      if (known != null && key != null && !run.records().isEmpty()) {
        var _ = run.head().verifies(known.cluster(), key);
      }
    }
    waitingRuns.addAndGet(-runs.size());
  }
}
