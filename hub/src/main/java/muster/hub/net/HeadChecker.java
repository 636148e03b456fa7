package muster.hub.net;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.node.Effect;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.wire.PeerMessage.Pulled;
import org.jspecify.annotations.Nullable;

/**
 * Checks heads off the loop. It decides nothing: records and signatures remember the outcome, and
 * the node finds the work done when it makes its own checks.
 */
final class HeadChecker {
  /** At most 100 ms of work. Past it the loop does its own, and so reads more slowly. */
  private static final int MAX_WAITING_RUNS = 4_000;

  /** A smaller round ends within a round trip, and so leaves half of the cores to other work. */
  private static final int LARGE_ROUND_HEADS = 2_000;

  private static final int USUAL_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private final Threads threads;
  private final Supplier<@Nullable Roster> roster;
  private final AtomicInteger waitingRuns = new AtomicInteger();

  HeadChecker(Threads threads, Supplier<@Nullable Roster> roster) {
    this.threads = threads;
    this.roster = roster;
  }

  /** Starts the work, which {@code done} follows on the loop. */
  void check(Effect.Check heads, Runnable done) {
    List<Runnable> parts =
        heads.split(
            heads.heads().size() < LARGE_ROUND_HEADS ? USUAL_THREADS : threads.checkers.size());
    AtomicInteger unfinished = new AtomicInteger(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      Runnable part = parts.get(i);
      threads
          .checkers
          .get(i)
          .execute(() -> {
            part.run();
            if (unfinished.decrementAndGet() == 0) {
              threads.inbox().add(Kind.STEERING, done);
            }
          });
    }
  }

  /** For an answer to a pull, whose records are hashed too. False if it will not. */
  boolean prepare(Pulled pulled, Runnable then) {
    List<Run> runs = pulled.runs();
    if (runs.isEmpty() || waitingRuns.get() > MAX_WAITING_RUNS) {
      return false;
    }
    waitingRuns.addAndGet(runs.size());
    threads
        .checkers
        .getLast()
        .execute(() -> {
          prepareNow(runs);
          waitingRuns.addAndGet(-runs.size());
          then.run();
        });
    return true;
  }

  /** Does that work on the caller's thread. */
  void prepareNow(List<Run> runs) {
    runs.forEach(Run::subtrees);
    Roster known = roster.get();
    if (known != null) {
      List<Head> heads =
          runs.stream().filter(run -> !run.records().isEmpty()).map(Run::head).toList();
      heads.forEach(known::signed);
    }
  }
}
