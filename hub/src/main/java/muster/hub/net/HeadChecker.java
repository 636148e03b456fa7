package muster.hub.net;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.wire.PeerMessage.Pulled;
import org.jspecify.annotations.Nullable;

/**
 * Checks heads off the loop. It decides nothing: records and signatures remember the outcome, and
 * the node finds the work done when it makes its own checks.
 */
final class HeadChecker {
  /** At most 100 ms of work. Past it the loop does its own, and so reads more slowly. */
  private static final int MAX_WAITING_RUNS = 4_000;

  /** About a millisecond of work, which is worth waking another thread for. */
  private static final int LEAST_HEADS_FOR_A_THREAD = 128;

  private final Threads threads;
  private final Supplier<@Nullable Roster> roster;
  private final AtomicInteger waitingRuns = new AtomicInteger();

  HeadChecker(Threads threads, Supplier<@Nullable Roster> roster) {
    this.threads = threads;
    this.roster = roster;
  }

  /** Starts the work, which {@code done} follows on the loop. */
  void check(Roster keys, List<Head> heads, Runnable done) {
    int parts = Math.clamp(heads.size() / LEAST_HEADS_FOR_A_THREAD, 1, threads.checkers.size());
    AtomicInteger unfinished = new AtomicInteger(parts);
    for (int i = 0; i < parts; i++) {
      List<Head> part = heads.subList(heads.size() * i / parts, heads.size() * (i + 1) / parts);
      threads
          .checkers
          .get(i)
          .execute(() -> {
            part.forEach(keys::signed);
            if (unfinished.decrementAndGet() == 0) {
              threads.onLoop(done);
            }
          });
    }
  }

  /** The same for an answer to a pull, whose records are hashed too. False if it will not. */
  boolean prepare(Pulled pulled, Runnable deliver) {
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
          threads.onLoop(deliver);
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
