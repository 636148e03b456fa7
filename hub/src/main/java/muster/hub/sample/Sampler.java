package muster.hub.sample;

import java.lang.System.Logger;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import muster.client.read.ApiException;
import muster.client.read.Availability;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.replica.Damage;
import muster.protocol.sample.ColumnStore;
import muster.protocol.sample.Host;
import muster.protocol.sample.SampleNode;
import muster.protocol.sample.SampleStatus;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.Survey;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.protocol.wire.SampleMessage;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SampleNode} on a thread of its own, so that coding never delays the event loop. */
public final class Sampler implements AutoCloseable {
  private static final Logger LOG = System.getLogger("muster.sample");
  private static final int MAX_INPUTS = 2_048;
  private static final int MAX_INPUT_BYTES = 32 << 20;
  private static final int START_POLL_MILLIS = 250;
  private static final int SURVEY_SECONDS = 80;

  /**
   * The sampler's ways into the rest of the hub. Each is safe on any thread, and does not wait.
   *
   * @param failed is told if the thread cannot go on
   */
  public record Wiring(
      BiConsumer<Integer, Message> send,
      Function<Run, CompletableFuture<Effect.Ingested>> ingest,
      Consumer<Event> post,
      Supplier<List<Damage>> damage,
      Consumer<Throwable> failed) {}

  private final BlockingQueue<Consumer<SampleNode>> inputs = new ArrayBlockingQueue<>(MAX_INPUTS);
  private final Semaphore inputBytes = new Semaphore(MAX_INPUT_BYTES);
  private final Supplier<Moment> clock;
  private volatile @Nullable Thread thread;
  private volatile @Nullable HubView view;
  private volatile SampleStatus status = SampleStatus.NONE;
  private volatile boolean givingWay;
  private volatile boolean closed;

  public Sampler(Supplier<Moment> clock) {
    this.clock = clock;
  }

  /** Starts the thread, which begins work once there is a view. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  public void start(SigningKey key, ColumnStore columnStore, Wiring wiring) {
    SampleNode.Setup setup =
        new SampleNode.Setup(
            key, columnStore, new Wired(wiring), new SecureRandom(), StoppingRule.DEFAULT);
    thread =
        Thread.ofPlatform()
            .name("sample")
            .priority(Thread.MIN_PRIORITY)
            .daemon()
            .start(() -> run(setup, wiring));
  }

  /** Takes each new view. It never blocks. */
  public void publish(HubView next) {
    view = next;
  }

  /** While this is on, it does only the work that someone waits for. It never blocks. */
  public void giveWay(boolean on) {
    givingWay = on;
  }

  /** Takes the peers' messages that are for it, and passes other events on. It never blocks. */
  public Consumer<Event> before(Consumer<Event> node) {
    return event -> {
      if (event instanceof Event.FromPeer(int hub, Message message) && SampleNode.wants(message)) {
        offer(hub, message);
        if (message instanceof SampleMessage) {
          return;
        }
      }
      node.accept(event);
    };
  }

  /** Samples up to that many stripes, of one unit's log or of all, and waits for the verdict. */
  public Availability sample(@Nullable String unitName, int stripes)
      throws ApiException, InterruptedException {
    Long unit = unitNamed(unitName);
    CompletableFuture<Survey.Result> result = new CompletableFuture<>();
    Consumer<SampleNode> ask =
        node -> {
          if (!node.survey(unit, stripes, result::complete)) {
            result.completeExceptionally(busy());
          }
        };
    if (!inputs.offer(ask)) {
      throw busy();
    }
    try {
      Survey.Result found = result.get(SURVEY_SECONDS, TimeUnit.SECONDS);
      return new SampleSummary(Objects.requireNonNull(view), clock.get()).of(found);
    } catch (ExecutionException _) {
      throw busy();
    } catch (TimeoutException _) {
      throw new ApiException(503, "Sampling is taking too long. Ask for fewer stripes.");
    }
  }

  /** Apart from its caller, which would otherwise keep the view and its inventories as it waits. */
  private @Nullable Long unitNamed(@Nullable String unitName) throws ApiException {
    HubView seen = view;
    if (seen == null) {
      throw new ApiException(503, "The hub is starting. Try again soon, or ask another hub.");
    }
    return unitName == null ? null : new Names(seen.roster()).idOf(unitName);
  }

  /** Null until the hub has a view. */
  public HubStatus.@Nullable Sampling status() {
    HubView seen = view;
    return seen == null ? null : new SampleSummary(seen, clock.get()).of(status);
  }

  /** Waits for the thread, since it reads the store. An interrupt would close the store's files. */
  @Override
  public void close() {
    closed = true;
    boolean _ = inputs.offer(_ -> {});
    Thread running = thread;
    try {
      if (running != null) {
        running.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static ApiException busy() {
    return new ApiException(503, "The hub is busy sampling. Try again soon, or ask another hub.");
  }

  /** A message that finds no room is dropped, and its request times out. */
  private void offer(int hub, Message message) {
    int bytes = SampleNode.heldBytes(message);
    if (inputBytes.tryAcquire(bytes)) {
      Consumer<SampleNode> input =
          node -> {
            inputBytes.release(bytes);
            node.receive(hub, message);
          };
      if (!inputs.offer(input)) {
        inputBytes.release(bytes);
      }
    }
  }

  private void run(SampleNode.Setup setup, Wiring wiring) {
    try {
      while (!closed) {
        HubView first = view;
        if (first != null) {
          driveUntilBroken(new SampleNode(setup, first, clock.get()));
        }
        Thread.sleep(closed ? 0 : START_POLL_MILLIS);
      }
    } catch (InterruptedException | Error e) {
      wiring.failed().accept(e);
    }
  }

  /** No claim rests on the node, and it keeps nothing but columns, so it is safe to start anew. */
  private void driveUntilBroken(SampleNode node) throws InterruptedException {
    try {
      drive(node);
    } catch (RuntimeException e) {
      LOG.log(Logger.Level.ERROR, "Sampling has failed, and starts again. Report this line.", e);
    }
  }

  private void drive(SampleNode node) throws InterruptedException {
    long restMillis = 0;
    while (!closed) {
      Consumer<SampleNode> input = inputs.poll(restMillis, TimeUnit.MILLISECONDS);
      node.see(Objects.requireNonNull(view), clock.get());
      // All that has come is taken before any time limit is looked at.
      for (int taken = 0; input != null; input = ++taken < MAX_INPUTS ? inputs.poll() : null) {
        input.accept(node);
      }
      node.giveWay(givingWay);
      restMillis = node.work();
      status = node.status();
    }
  }

  private record Wired(Wiring wiring) implements Host {
    @Override
    public void send(int hub, Message message) {
      wiring.send().accept(hub, message);
    }

    @Override
    public void ingest(Run run) {
      var _ =
          wiring
              .ingest()
              .apply(run)
              .thenAccept(done -> {
                if (done.refusal() != null) {
                  log("rebuilt records were not taken: " + done.refusal());
                }
              });
    }

    @Override
    public void suspect(int hub, String reason) {
      wiring.post().accept(new Event.Suspect(hub, reason));
    }

    @Override
    public void log(String text) {
      LOG.log(Logger.Level.INFO, text);
    }

    @Override
    public List<Damage> damage() {
      return wiring.damage().get();
    }

    @Override
    public long cpuNanos() {
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
  }
}
