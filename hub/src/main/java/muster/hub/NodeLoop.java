package muster.hub;

import io.netty.util.concurrent.Future;
import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import muster.hub.net.Network;
import muster.hub.net.Threads;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Gathered;
import muster.protocol.node.Node;
import muster.protocol.node.Wanted;
import muster.protocol.runner.HubHost;
import muster.protocol.runner.HubRunner;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Runs the node on the event loop that also owns the TLS connections. */
final class NodeLoop {
  private static final Logger LOG = System.getLogger("muster.protocol");

  private final Threads threads;
  private final Supplier<Moment> clock;
  private final Consumer<HubView> published;
  private final Consumer<Throwable> failed;

  /** The events that came before the node was built. */
  private final List<Event> early = new ArrayList<>();

  private final Map<Long, CompletableFuture<Effect.Ingested>> ingests = new HashMap<>();
  private final Map<Long, CompletableFuture<Gathered>> confirmations = new HashMap<>();
  private final CompletableFuture<Roster> firstRoster = new CompletableFuture<>();
  private @Nullable HubRunner runner;
  private long lastTicket;
  private boolean stopped;

  NodeLoop(
      Threads threads,
      Supplier<Moment> clock,
      Consumer<HubView> published,
      Consumer<Throwable> failed) {
    this.threads = threads;
    this.clock = clock;
    this.published = published;
    this.failed = failed;
  }

  /**
   * Builds the node on the loop, and returns the roster that it starts with. Events that came
   * earlier follow its first tick.
   *
   * @param awaitsProof whether a reader waits for a fresh proof; it is asked before each event
   */
  Roster start(
      Supplier<Node> newNode, Network links, Rechecker answers, BooleanSupplier awaitsProof) {
    threads.onLoop(() -> {
      try {
        runner = new HubRunner(newNode.get(), new Host(links, answers, awaitsProof), links);
      } catch (RuntimeException | Error e) {
        fail(e);
      }
      accept(new Event.Tick());
      early.forEach(this::accept);
      early.clear();
    });
    return firstRoster.join();
  }

  /** Takes an event on the loop. */
  void accept(Event event) {
    if (stopped) {
      return;
    }
    if (runner == null) {
      early.add(event);
      return;
    }
    try {
      runner.accept(event);
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  /** Takes an event from any thread. */
  void post(Event event) {
    threads.inbox().add(Kind.STEERING, () -> accept(event));
  }

  /** Completes once the run is durable, or has been refused. */
  CompletableFuture<Effect.Ingested> ingest(Run run) {
    return ask(ingests, ticket -> new Event.Ingest(ticket, run));
  }

  /** Completes by the end of the wait, and fails if the hub stops first. It may be cancelled. */
  CompletableFuture<Gathered> confirm(Wanted wanted) {
    CompletableFuture<Gathered> outcome =
        ask(confirmations, ticket -> new Event.ConfirmationsWanted(ticket, wanted));
    var _ =
        outcome.whenComplete((_, _) -> {
          if (outcome.isCancelled()) {
            threads.onLoop(this::giveUpCancelled);
          }
        });
    return outcome;
  }

  private void giveUpCancelled() {
    confirmations.entrySet().stream()
        .filter(waiting -> waiting.getValue().isCancelled())
        .map(waiting -> new Event.ConfirmationsUnwanted(waiting.getKey()))
        .toList()
        .forEach(this::accept);
  }

  private <T> CompletableFuture<T> ask(
      Map<Long, CompletableFuture<T>> waiting, LongFunction<Event> event) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    threads.onLoop(() -> {
      waiting.put(++lastTicket, outcome);
      accept(event.apply(lastTicket));
      if (stopped) {
        abandonCallers();
      }
    });
    return outcome;
  }

  /** Lets the node write its last, and returns once it will handle nothing more. */
  void stop() {
    threads
        .loop()
        .submit(() -> {
          accept(new Event.Stopping());
          stopped = true;
          abandonCallers();
        })
        .awaitUninterruptibly();
  }

  /** A node that has thrown may be half-way through a change, so it must never sign again. */
  private void fail(Throwable problem) {
    stopped = true;
    abandonCallers();
    firstRoster.completeExceptionally(problem);
    failed.accept(problem);
  }

  private void abandonCallers() {
    ingests.forEach((ticket, outcome) ->
        outcome.complete(new Effect.Ingested(ticket, 0, "the hub is stopping")));
    ingests.clear();
    confirmations
        .values()
        .forEach(outcome ->
            outcome.completeExceptionally(new IllegalStateException("the hub is stopping")));
    confirmations.clear();
  }

  private final class Host implements HubHost {
    private final Network network;
    private final Rechecker rechecker;
    private final BooleanSupplier readWaits;
    private @Nullable Future<?> alarm;
    private long alarmNanos;

    Host(Network network, Rechecker rechecker, BooleanSupplier readWaits) {
      this.network = network;
      this.rechecker = rechecker;
      this.readWaits = readWaits;
    }

    @Override
    public Moment now() {
      return clock.get();
    }

    @Override
    public void wakeAt(long nanos) {
      if (alarm != null) {
        if (nanos == alarmNanos) {
          return;
        }
        alarm.cancel(false);
      }
      alarmNanos = nanos;
      long delayNanos = nanos - now().monotonicNanos();
      alarm = threads.loop().schedule(this::ring, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void ring() {
      alarm = null;
      // Its lateness is how the node knows of its lag.
      threads.inbox().add(Kind.STEERING, () -> accept(new Event.Tick(network.state())));
    }

    @Override
    public boolean hasWaitingRead() {
      return readWaits.getAsBoolean();
    }

    @Override
    public void enrol(Roster roster, List<Integer> peers) {
      network.enrol(roster, peers);
      firstRoster.complete(roster);
    }

    @Override
    public void publish(HubView view) {
      published.accept(view);
    }

    @Override
    public void log(boolean warning, String text) {
      LOG.log(warning ? Logger.Level.WARNING : Logger.Level.INFO, text);
    }

    @Override
    public void recheck(Effect.Confirm job) {
      rechecker.take(job, NodeLoop.this::post);
    }

    @Override
    public void gathered(long ticket, Gathered gathered) {
      Objects.requireNonNull(confirmations.remove(ticket)).complete(gathered);
    }

    @Override
    public void ingested(Effect.Ingested outcome) {
      Objects.requireNonNull(ingests.remove(outcome.ticket())).complete(outcome);
    }
  }
}
