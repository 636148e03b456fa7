package muster.hub;

import io.netty.util.concurrent.Future;
import java.lang.System.Logger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the node one event at a time, and carries out its effects. It runs on the event loop that
 * also owns the TLS connections.
 */
final class NodeLoop {
  private static final Logger LOG = System.getLogger("muster.protocol");

  private final Threads threads;
  private final Supplier<Moment> clock;
  private final Consumer<HubView> published;
  private final Consumer<Throwable> failed;

  /** Carrying out an effect can raise an event, which waits here for the effects to finish. */
  private final ArrayDeque<Event> waiting = new ArrayDeque<>();

  private final Map<Long, CompletableFuture<Effect.Ingested>> ingests = new HashMap<>();
  private final Map<Long, CompletableFuture<Gathered>> confirmations = new HashMap<>();
  private final CompletableFuture<Roster> firstRoster = new CompletableFuture<>();
  private @Nullable Node node;
  private @Nullable Network network;
  private @Nullable Rechecker rechecker;
  private @Nullable Future<?> alarm;
  private BooleanSupplier readWaits = () -> false;
  private boolean readWaited;
  private long alarmNanos;
  private long lastTicket;
  private boolean handling;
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
        node = newNode.get();
      } catch (RuntimeException | Error e) {
        fail(e);
      }
      network = links;
      rechecker = answers;
      readWaits = awaitsProof;
      waiting.addFirst(new Event.Tick());
      drain();
    });
    return firstRoster.join();
  }

  /** Takes an event on the loop. */
  void accept(Event event) {
    if (!stopped) {
      if (readWaits.getAsBoolean() != readWaited) {
        readWaited = !readWaited;
        waiting.add(new Event.ReadWaits(readWaited));
      }
      waiting.add(event);
      drain();
    }
  }

  /** Takes an event from any thread. */
  void post(Event event) {
    threads.onLoop(() -> accept(event));
  }

  /** Completes once the run is durable, or has been refused. */
  CompletableFuture<Effect.Ingested> ingest(Run run) {
    CompletableFuture<Effect.Ingested> outcome = new CompletableFuture<>();
    threads.onLoop(() -> {
      ingests.put(++lastTicket, outcome);
      accept(new Event.Ingest(lastTicket, run));
      if (stopped) {
        abandonCallers();
      }
    });
    return outcome;
  }

  /** Completes by the end of the wait, and fails if the hub stops first. */
  CompletableFuture<Gathered> confirm(Wanted wanted) {
    CompletableFuture<Gathered> outcome = new CompletableFuture<>();
    threads.onLoop(() -> {
      confirmations.put(++lastTicket, outcome);
      accept(new Event.ConfirmationsWanted(lastTicket, wanted));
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

  private void drain() {
    if (handling || node == null) {
      return;
    }
    handling = true;
    try {
      while (!stopped && !waiting.isEmpty()) {
        Network links = Objects.requireNonNull(network);
        Event event = waiting.remove();
        boolean urgent = false;
        for (Effect effect : node.handle(event, clock.get())) {
          carryOut(effect, links);
          urgent |= effect.isUrgentAfter(event);
        }
        if (urgent) {
          links.flush();
        }
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    } finally {
      handling = false;
    }
  }

  private void carryOut(Effect effect, Network links) {
    switch (effect) {
      case Effect.ToPeer send -> links.toPeer(send.hub(), send.message());
      case Effect.Broadcast send -> links.broadcast(send.hubs(), send.signers(), send.bundle());
      case Effect.Forward send -> links.forward(send.hubs(), send.bundle());
      case Effect.ToUnit send -> links.toUnit(send.session(), send.message());
      case Effect.Serve serve -> links.serve(serve.hub(), serve.pull());
      case Effect.Fetch fetch -> links.fetch(fetch.pull());
      case Effect.Check check -> links.check(check.roster(), check.heads());
      case Effect.Advise advise -> links.advise(advise.advice());
      case Effect.Enrolled enrolled -> {
        links.enrol(enrolled.roster(), enrolled.peers());
        firstRoster.complete(enrolled.roster());
      }
      case Effect.Publish publish -> published.accept(publish.view());
      case Effect.WakeAt wake -> wakeAt(wake.monotonicNanos());
      case Effect.Ingested done ->
          Objects.requireNonNull(ingests.remove(done.ticket())).complete(done);
      case Effect.Confirm job -> Objects.requireNonNull(rechecker).take(job, this::post);
      case Effect.ConfirmationsGathered done ->
          Objects.requireNonNull(confirmations.remove(done.ticket())).complete(done.gathered());
      case Effect.Log log ->
          LOG.log(log.warning() ? Logger.Level.WARNING : Logger.Level.INFO, log.text());
    }
  }

  private void wakeAt(long nanos) {
    if (alarm != null) {
      if (nanos == alarmNanos) {
        return;
      }
      alarm.cancel(false);
    }
    alarmNanos = nanos;
    long delayNanos = nanos - clock.get().monotonicNanos();
    alarm = threads.loop().schedule(this::ring, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void ring() {
    alarm = null;
    accept(new Event.Tick(Objects.requireNonNull(network).state()));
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
}
