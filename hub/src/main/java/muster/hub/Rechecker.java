package muster.hub;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.client.read.ReadOptions;
import muster.hub.index.Caller;
import muster.hub.index.QueryIndex;
import muster.io.os.BackgroundJobs;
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
        more = job.work().step((query, at, roster) -> index.answer(query, at, roster, INDEX_WAIT));
      }
    } finally {
      node.accept(new Event.Rechecked(job.lane(), (System.nanoTime() - startNanos) / 1_000));
    }
  }

  /** Returns once nothing reads the index. */
  @Override
  public void close() {
    workers.close();
  }
}
