package muster.hub.attach;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import muster.client.read.ApiException;
import muster.client.read.AttachmentStatus;
import muster.io.disk.Disk;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Erasures;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.attach.AttachmentHost;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.attach.ShareDisk;
import muster.protocol.node.Event;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareName;
import muster.protocol.view.HubView;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.Response;
import muster.protocol.wire.AttachmentMessage.UploadPart;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Runs an {@link AttachmentNode} on a thread of its own, so that no file delays the event loop. */
public final class AttachmentLoop implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger("muster.attach");
  private static final int MAX_INPUT_BYTES = 64 << 20;
  private static final int LEAST_INPUT_BYTES = 1 << 10;
  private static final int START_POLL_MILLIS = 100;
  private static final Duration ANSWER_WAIT = Duration.ofMinutes(2);
  private static final int MAX_NODES_ASKED = 3;

  /**
   * The ways into the rest of the hub. Each is safe on any thread.
   *
   * @param toUnit takes a unit's session
   */
  public record Wiring(
      BiConsumer<Integer, Message> toHub,
      IntPredicate reaches,
      BiConsumer<Long, Message> toUnit,
      Consumer<Event> post,
      Disk volume,
      LongSupplier recordBytes,
      Supplier<Erasures> wipedKeys,
      Consumer<Throwable> failed) {}

  /** A question for the node, which it answers once. */
  interface Question<T> {
    void put(AttachmentNode node, Consumer<@Nullable T> answer);
  }

  private record Input(int bytes, BiConsumer<AttachmentNode, Wiring> action) {}

  /** What the node last said of the hand-over, and under which roster. */
  private record Progress(Roster roster, List<Integer> awaitedHubs, boolean handedOver) {}

  private final Supplier<Moment> clock;
  private final Supplier<@Nullable HubView> views;
  private final BlockingQueue<Input> inputs = new LinkedBlockingQueue<>();
  private final Set<Runnable> onNodeEnd = new HashSet<>();

  /** The hubs of whose new links the node has yet to be told. */
  private final Queue<Integer> unseenLinks = new ConcurrentLinkedQueue<>();

  private final Semaphore inputBytes = new Semaphore(MAX_INPUT_BYTES);
  private volatile @Nullable Thread thread;
  private volatile @Nullable Progress progress;
  private volatile @Nullable Set<Integer> refilling;
  private volatile LongSupplier vanishedAtMillis = () -> Long.MIN_VALUE;
  private volatile int epochAtStart = -1;
  private volatile boolean closed;

  public AttachmentLoop(Supplier<Moment> clock, Supplier<@Nullable HubView> views) {
    this.clock = clock;
    this.views = views;
  }

  public void start(SigningKey key, ShareDisk disk, Wiring wiring) {
    vanishedAtMillis = disk::vanishedAtMillis;
    thread = Thread.ofPlatform().name("attachments").daemon().start(() -> run(key, disk, wiring));
  }

  /** Must be given the hub's first view, and may be given all. */
  public void follow(HubView view) {
    if (epochAtStart < 0) {
      epochAtStart = view.standing().settledEpoch();
    }
  }

  /** Takes the messages that are for it, on the event loop, and passes other events on. */
  public Consumer<Event> before(Consumer<Event> next) {
    Map<Long, Long> unitBySession = new HashMap<>();
    return event -> {
      if (event instanceof Event.FromPeer(int hub, AttachmentMessage message)) {
        offer(heldBytes(message), (node, _) -> node.fromHub(hub, message));
        return;
      }
      if (event instanceof Event.FromUnit(long session, AttachmentMessage.OfUnit message)) {
        Long unit = unitBySession.get(session);
        // Units' parts must leave room for what hubs say.
        if (unit != null && inputBytes.availablePermits() > MAX_INPUT_BYTES / 2) {
          offer(
              heldBytes(message),
              (node, wiring) ->
                  node.fromUnit(unit, message, reply -> wiring.toUnit().accept(session, reply)));
        }
        return;
      }
      if (event instanceof Event.UnitUp(long session, long unit)) {
        unitBySession.put(session, unit);
      } else if (event instanceof Event.UnitDown(long session)) {
        unitBySession.remove(session);
      } else if (event instanceof Event.PeerUp(int hub)) {
        newWayTo(hub);
      }
      next.accept(event);
    };
  }

  /** Says that a link or a route to that hub has begun, and that any earlier one has ended. */
  public void newWayTo(int hub) {
    unseenLinks.add(hub);
    inputs.add(new Input(0, (node, _) -> seeLink(node, hub)));
  }

  private void seeLink(AttachmentNode node, int hub) {
    node.linkChanged(hub);
    refilling = node.refillingHubs();
    unseenLinks.remove(hub);
  }

  /** Whether that peer may lack shares of files for which this hub is then needed. */
  public boolean mayLackShares(int hub) {
    // In this order, since the node's thread sets the second before it clears the first.
    boolean unseen = unseenLinks.contains(hub);
    Set<Integer> known = refilling;
    return unseen || known == null || known.contains(hub);
  }

  /** Whether the hub is retired, and its files are not yet known to be saved without it. */
  public boolean isHandingOver() {
    HubView view = views.get();
    return view != null
        && view.enrolled()
        && !view.roster().quorum().contains(view.hub())
        && !progressIn(view.roster()).handedOver;
  }

  /** The hubs that the hand-over of shares waits for. */
  public List<Integer> awaitedHubs(Roster roster) {
    return progressIn(roster).awaitedHubs;
  }

  /** What was said of other hubs than the roster's says nothing. */
  private Progress progressIn(Roster roster) {
    if (roster.quorum().epoch() == 0 || !roster.allows(ReleaseLevel.V0_4)) {
      return new Progress(roster, List.of(), true);
    }
    Progress last = progress;
    return last != null
            && last.roster.quorum().epoch() == roster.quorum().epoch()
            && roster.hasPrefix(last.roster.entry())
        ? last
        : new Progress(roster, roster.quorum().hubs(), false);
  }

  AttachmentNode.Search find(Hash file, Predicate<ShareName> wanted, long lingerMillis)
      throws IOException {
    return Objects.requireNonNull(
        this.<AttachmentNode.Search>ask(
            (node, answer) -> node.find(file, wanted, lingerMillis, answer)));
  }

  /** Waits for the node's answer, on any other thread. */
  <T> @Nullable T ask(Question<T> question) throws IOException {
    return ask(question, ANSWER_WAIT, MAX_NODES_ASKED);
  }

  /** The same for a transfer between hubs, which the node itself ends if it does not move. */
  <T> @Nullable T await(Question<T> transfer) throws IOException {
    return ask(transfer, AttachmentStatus.LONGEST_WAIT, MAX_NODES_ASKED);
  }

  private <T> @Nullable T ask(Question<T> question, Duration wait, int tries) throws IOException {
    CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
    try {
      if (offer(0, (node, _) -> put(question, node, answer)) && !closed) {
        return answer.get(wait.toSeconds(), TimeUnit.SECONDS).orElse(null);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException | TimeoutException _) {
      // Refused below, as when there is no room for the question.
    } catch (CancellationException _) {
      if (tries > 1 && !closed) {
        return ask(question, wait, tries - 1);
      }
    }
    throw new ApiException(503, "The hub is busy with attachments. Try again, or ask another hub.");
  }

  private <T> void put(
      Question<T> question, AttachmentNode node, CompletableFuture<Optional<T>> answer) {
    Runnable giveUp = () -> answer.cancel(false);
    onNodeEnd.add(giveUp);
    question.put(
        node,
        value -> {
          onNodeEnd.remove(giveUp);
          answer.complete(Optional.ofNullable(value));
        });
  }

  /** When this hub last found shares gone that it had not deleted. */
  long vanishedAtMillis() {
    return vanishedAtMillis.getAsLong();
  }

  HubView view() {
    return Objects.requireNonNull(views.get());
  }

  /** Waits for the thread, since it reads the store. An interrupt would close the store's files. */
  @Override
  public void close() {
    closed = true;
    inputs.add(new Input(0, (_, _) -> {}));
    try {
      Thread running = thread;
      if (running != null) {
        running.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** An input that finds no room is dropped, and its sender tries again. */
  private boolean offer(int bytes, BiConsumer<AttachmentNode, Wiring> action) {
    return inputBytes.tryAcquire(bytes + LEAST_INPUT_BYTES)
        && inputs.add(new Input(bytes + LEAST_INPUT_BYTES, action));
  }

  private static int heldBytes(AttachmentMessage message) {
    return switch (message) {
      case UploadPart part -> part.bytes().length();
      case Response(long _, Bytes body) -> body == null ? 0 : body.length();
      default -> 2 * Wire.encode(message).length;
    };
  }

  private void run(SigningKey key, ShareDisk disk, Wiring wiring) {
    try {
      for (; !closed; Thread.sleep(closed ? 0 : START_POLL_MILLIS)) {
        HubView first = views.get();
        try {
          if (first != null && first.enrolled()) {
            drive(
                new AttachmentNode.Setup(
                    first.hub(), key, disk, new Surroundings(wiring), new SecureRandom()),
                first.roster(),
                wiring);
          }
        } catch (RuntimeException e) {
          LOG.log(
              System.Logger.Level.ERROR,
              "Work on attachments has failed, and starts again. Report this line.",
              e);
        }
      }
    } catch (InterruptedException | Error e) {
      wiring.failed().accept(e);
    }
  }

  private void drive(AttachmentNode.Setup setup, Roster first, Wiring wiring)
      throws InterruptedException {
    AttachmentNode node = new AttachmentNode(setup, first);
    Roster last = first;
    try {
      for (long restMillis = 0; !closed; restMillis = node.work()) {
        Input input = inputs.poll(restMillis, TimeUnit.MILLISECONDS);
        inputBytes.release(input == null ? 0 : input.bytes);
        Roster roster = view().roster();
        if (!roster.equals(last) && !roster.hasPrefix(last.entry())) {
          end(node);
          node = new AttachmentNode(setup, roster);
        }
        last = roster;
        node.see(roster, clock.get().millis());
        if (input != null) {
          input.action.accept(node, wiring);
        }
        refilling = node.refillingHubs();
        progress = new Progress(roster, node.awaitedHubs(), node.hasHandedOver());
      }
    } finally {
      end(node);
    }
  }

  /** Whoever waits for that node, here or at a peer, then asks the next. */
  private void end(AttachmentNode node) {
    onNodeEnd.forEach(Runnable::run);
    onNodeEnd.clear();
    node.end();
  }

  private final class Surroundings implements AttachmentHost {
    private final Wiring wiring;
    private long callAtMillis = Long.MIN_VALUE;

    Surroundings(Wiring wiring) {
      this.wiring = wiring;
    }

    @Override
    public void send(int hub, AttachmentMessage message) {
      wiring.toHub().accept(hub, message);
    }

    @Override
    public boolean reaches(int hub) {
      return wiring.reaches().test(hub);
    }

    @Override
    public boolean holds(Attached attached) {
      return attached.isIn(view().holdings());
    }

    @Override
    public int epochAtStart() {
      return epochAtStart;
    }

    @Override
    public int diskLosses() {
      return view().diskLosses();
    }

    @Override
    public long freeBytes() {
      try {
        return wiring.volume().freeBytes();
      } catch (IOException _) {
        return 0;
      }
    }

    @Override
    public long keptBackBytes() {
      return view().sync().keptBackBytes();
    }

    @Override
    public void keptNewShare(long bytes) {
      wiring.post().accept(new Event.NewShareKept(bytes));
    }

    @Override
    public long recordBytes() {
      return wiring.recordBytes().getAsLong();
    }

    @Override
    public Erasures wipedKeys() {
      return wiring.wipedKeys().get();
    }

    @Override
    public void warn(String problem) {
      LOG.log(System.Logger.Level.WARNING, problem);
    }

    @Override
    public void callRetiredHubs() {
      if (clock.get().millis() >= callAtMillis) {
        callAtMillis = clock.get().millis() + 1_000;
        wiring.post().accept(new Event.RetiredHubsWanted());
      }
    }
  }
}
