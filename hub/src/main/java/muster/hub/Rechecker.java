package muster.hub;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.read.ReadOptions;
import muster.hub.index.Caller;
import muster.hub.index.QueryIndex;
import muster.io.os.BackgroundJobs;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;

/** Answers other hubs' queries from the index, so that the protocol can confirm them. */
final class Rechecker implements AutoCloseable {
  /** After so long the protocol has the work back, to charge for it and to let others in. */
  private static final long TURN_NANOS = 20_000_000;

  private static final Duration INDEX_WAIT = Duration.ofSeconds(1);

  private final QueryIndex index;

  /** The protocol bounds how many work at once. */
  private final ExecutorService workers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("confirm-", 1).factory());

  Rechecker(QueryIndex index) {
    this.index = index;
  }

  /** Never blocks. */
  void take(Effect.Confirm job, Consumer<Event> node) {
    Caller reader = new Caller();
    CompletableFuture<Void> done =
        CompletableFuture.runAsync(
            () ->
                BackgroundJobs.attempt(
                    "confirm an answer", () -> reader.serve(() -> work(job, node))),
            workers);
    var _ =
        done.orTimeout(ReadOptions.MAX_FRESH.toSeconds(), TimeUnit.SECONDS)
            .whenComplete((_, _) -> reader.hangUp());
  }

  /** A count can take minutes, and is given up once no reader could still be waiting for it. */
  private void work(Effect.Confirm job, Consumer<Event> node) {
    long startNanos = System.nanoTime();
    try {
      boolean more = true;
      while (more && System.nanoTime() - startNanos < TURN_NANOS) {
        more = job.work().step(this::answer);
      }
    } finally {
      node.accept(new Event.Rechecked(job.lane(), (System.nanoTime() - startNanos) / 1_000));
    }
  }

  /** A go rests on a key's doubts, so those are not vouched for while they leave one out. */
  private Answer answer(Query query, Frontier at, Roster roster) {
    Answer answer = index.answer(query, at, roster, INDEX_WAIT);
    if (query instanceof Query.Doubts(Keys keys, _, _)
        && keys.exact()
        && !query.version().isAtLeast(QueryVersion.V4)) {
      List<Series> all =
          Stream.of(Op.SET, Op.ADD, Op.LOG)
              .map(op -> new Series(keys.kind(), keys.text(), op))
              .toList();
      if (!index.missedCopies(all, 1, at, roster).values().stream().allMatch(List::isEmpty)) {
        throw new IllegalStateException("A correction may have missed a record of this key.");
      }
    }
    return answer;
  }

  /** Returns once nothing reads the index. */
  @Override
  public void close() {
    workers.close();
  }
}
