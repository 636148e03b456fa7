package muster.hub;

import static muster.protocol.wire.InvitationMessage.EXPIRED;
import static muster.protocol.wire.InvitationMessage.REVOKED;
import static muster.protocol.wire.InvitationMessage.USED;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.api.DeviceClaims;
import muster.api.Finding;
import muster.hub.net.Network;
import muster.io.disk.Disk;
import muster.io.os.BackgroundJobs;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.invite.InvitationUses;
import muster.protocol.invite.InvitationUses.Use;
import muster.protocol.node.Event;
import muster.protocol.view.HubView;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.InvitationMessage;
import muster.protocol.wire.InvitationMessage.AskUses;
import muster.protocol.wire.InvitationMessage.Present;
import muster.protocol.wire.InvitationMessage.TellUses;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/**
 * Lets in the first device that comes with each invitation, and no other. Hubs that cannot hear
 * each other may each let one in. Both then stay, as branches of one log, so no record is lost.
 * Signatures and the disk are left to a thread of its own.
 */
final class InvitationDesk implements AutoCloseable {
  private static final String FILE = "invitations";
  private static final int VERSION = 1;
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);
  private static final Duration TIME_TO_RETURN = Duration.ofDays(30);
  private static final int MAX_WAITING_MESSAGES = 256;

  /** A unit sends little more than its hello before it is answered. */
  private static final int MAX_HELD_EVENTS = 4;

  private static final Refused UNPROVED =
      new Refused(Refused.Cause.BAD_SIGNATURE, "an invited unit must show its device's key");

  private static final Refused RESTORING =
      new Refused(Refused.Cause.BUSY, "this hub waits for this unit's records from a backup");
  private static final Finding<Entry> UNTRIED = new Finding.Unknown<>("its log is not yet shown");

  private final InvitationUses uses = new InvitationUses();
  private final ScheduledExecutorService worker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("invitations").daemon().factory());
  private final Semaphore room = new Semaphore(MAX_WAITING_MESSAGES);
  private final Set<Integer> neighbours = new CopyOnWriteArraySet<>();
  private final Disk disk;
  private final VerifyingKey ownKey;
  private final Supplier<Moment> clock;
  private final Supplier<@Nullable HubView> views;
  private final Supplier<Network> network;
  private final Executor loop;
  private boolean unwritten;
  private int turn;

  InvitationDesk(
      Disk disk,
      VerifyingKey ownKey,
      Supplier<Moment> clock,
      Supplier<@Nullable HubView> views,
      Supplier<Network> network,
      Executor loop) {
    this.disk = disk;
    this.ownKey = ownKey;
    this.clock = clock;
    this.views = views;
    this.network = network;
    this.loop = loop;
    try {
      if (disk.list().contains(FILE)) {
        Decoder in = new Decoder(disk.readAll(FILE));
        in.version(VERSION, "a list of invitations");
        Hash sum = Hash.read(in);
        byte[] body = in.raw(in.remaining());
        MalformedException.require(Hash.of(body).equals(sum), "it is damaged");
        Decoder.whole(body, from -> from.list(Integer.MAX_VALUE, Use::read)).forEach(uses::add);
      }
    } catch (IOException | MalformedException e) {
      Hub.LOG.log(Level.WARNING, "Peers must mend the file " + FILE + ": " + e.getMessage());
    }
    BackgroundJobs.repeat(worker, "compare invitations", ASK_EVERY, ASK_EVERY, this::tick);
  }

  InvitationUses uses() {
    return uses;
  }

  DeviceClaims admitted() {
    return new DeviceClaims(uses.all().stream().filter(Use::admitted).map(Use::claim).toList());
  }

  /** Lets in the devices that a backup names. It blocks. */
  void admitAll(DeviceClaims brought) {
    List<Use> news =
        brought.all().stream()
            .map(claim -> new Use(claim, true))
            .filter(use -> uses.isNews(use) && use.claim().holdsIn(roster()))
            .toList();
    CompletableFuture.runAsync(() -> note(news), worker).join();
  }

  /** On the event loop, holds back the events of an invited unit until its device is let in. */
  Consumer<Event> before(Consumer<Event> node) {
    Map<Long, DeviceClaim> untried = new HashMap<>();
    Map<Long, DeviceTrial> trials = new HashMap<>();
    Consumer<Event> next = restoring(trials, trying(untried, node));
    Map<Long, List<Event>> held = new HashMap<>();
    return event -> {
      switch (event) {
        case Event.UnitUp(long session, long unit) when roster().invitedUntil(unit) != null ->
            held.put(session, new ArrayList<>(List.of(event)));
        case Event.FromUnit(long session, Message first) when held.containsKey(session) -> {
          List<Event> events = Objects.requireNonNull(held.get(session));
          if (events.size() == 1 && events.getFirst() instanceof Event.UnitUp(long _, long unit)) {
            worker.execute(() -> {
              Refused refusal = first instanceof Present shown ? judge(unit, shown) : UNPROVED;
              loop.execute(() -> {
                if (refusal != null && !refusal.equals(RESTORING)) {
                  network.get().toUnit(session, refusal);
                } else if (held.remove(session) != null) {
                  if (events.remove(1) instanceof Event.FromUnit(long _, Present shown)) {
                    if (refusal != null) {
                      trials.put(session, new DeviceTrial(shown.claim()));
                    } else if (!isAdmitted(shown.claim())) {
                      untried.put(session, shown.claim());
                    }
                  }
                  events.forEach(next);
                }
              });
            });
          }
          if (events.size() < MAX_HELD_EVENTS) {
            events.add(event);
          }
        }
        case Event.UnitDown(long session) when held.containsKey(session) -> held.remove(session);
        case Event.FromPeer(int hub, InvitationMessage message) -> {
          if (room.tryAcquire()) {
            worker.execute(() -> fromPeer(hub, message));
          }
        }
        case Event.PeerUp(int hub) -> {
          if (neighbours.isEmpty()) {
            worker.execute(() -> ask(hub));
          }

          neighbours.add(hub);
          next.accept(event);
        }
        case Event.PeerDown(int hub) -> {
          neighbours.remove(hub);
          next.accept(event);
        }
        default -> next.accept(event);
      }
    };
  }

  /**
   * Takes no record from a device whose log is awaited. Its link ends with its trial, and if it has
   * passed, its next link is let in.
   */
  private Consumer<Event> restoring(Map<Long, DeviceTrial> trials, Consumer<Event> next) {
    Map<Long, Integer> failures = new HashMap<>();
    return event -> {
      if (event instanceof Event.UnitDown(long session)) {
        trials.remove(session);
      } else if (event instanceof Event.FromUnit(long session, Message message)
          && trials.containsKey(session)) {
        DeviceTrial trial = Objects.requireNonNull(trials.get(session));
        if (message instanceof UnitMessage.Hello hello) {
          HubView view = views.get();
          int failed = failures.getOrDefault(trial.claim.unit(), 0);
          Message fill =
              view == null ? null : trial.ask(view.awaited(), hello.log().size(), failed);
          network.get().toUnit(session, fill == null ? RESTORING : fill);
        } else if (!(message instanceof UnitMessage.Reserve)) {
          Finding<Entry> inLog = trial.see(message, trials.values());
          if (inLog instanceof Finding.Absent) {
            failures.merge(trial.claim.unit(), 1, Integer::sum);
          }
          if (isBegun(trial.claim.unit())) {
            network.get().toUnit(session, RESTORING);
          } else if (inLog != null) {
            worker.execute(() -> {
              Refused refusal = Objects.requireNonNullElse(judge(trial.claim, inLog), RESTORING);
              loop.execute(() -> network.get().toUnit(session, refusal));
            });
          }
          return;
        }
      }
      next.accept(event);
    };
  }

  /** Watches the devices that come to a log which has begun, until each shows whose log it has. */
  private Consumer<Event> trying(Map<Long, DeviceClaim> untried, Consumer<Event> next) {
    Set<Long> refused = new HashSet<>();
    return event -> {
      if (event instanceof Event.UnitDown(long session)) {
        untried.remove(session);
        refused.remove(session);
      } else if (event instanceof Event.FromUnit(long session, Message message)) {
        DeviceClaim claim = untried.get(session);
        Entry start = claim == null ? null : startOf(claim.unit(), message);
        Finding<Entry> inLog = start == null ? null : find(start);
        if (claim != null && inLog != null && !(inLog instanceof Finding.Unknown)) {
          untried.remove(session);
          if (inLog instanceof Finding.Absent) {
            refused.add(session);
          }
          worker.execute(() -> {
            Refused refusal = judge(claim, inLog);
            if (refusal != null || inLog instanceof Finding.Absent) {
              loop.execute(() -> network.get().toUnit(session, refusal == null ? USED : refusal));
            }
          });
        }
        if (refused.contains(session)) {
          return;
        }
      }
      next.accept(event);
    };
  }

  /** A prefix of the sender's log, if the message shows one. */
  private static @Nullable Entry startOf(long unit, Message message) {
    return switch (message) {
      case UnitMessage.Hello hello -> hello.log();
      case UnitMessage.AppendParts parts -> Entry.of(unit, parts.before());
      case UnitMessage.Append append when !append.run().records().isEmpty() -> {
        Run run = append.run();
        Peaks first = Peaks.EMPTY.append(run.records().getFirst().leafHash());
        Peaks shown = run.start() == 0 ? first : run.before();
        yield shown == null ? null : Entry.of(unit, shown);
      }
      default -> null;
    };
  }

  /** Whether the hub's copy of that log begins so. One that is longer cannot be compared. */
  private Finding<Entry> find(Entry prefix) {
    HubView view = views.get();
    if (view == null || prefix.size() > view.holdings().frontier().sizeOf(prefix.unit())) {
      return UNTRIED;
    }
    return prefix.size() > 0 && view.holdings().holds(prefix)
        ? new Finding.Found<>(prefix)
        : new Finding.Absent<>();
  }

  /** For a device that has signed a parcel of a pouch. Null if it is let in. It blocks. */
  @Nullable Refused admit(DeviceClaim claim, @Nullable Message records) {
    Entry start = records == null ? null : startOf(claim.unit(), records);
    return CompletableFuture.supplyAsync(
            () -> judge(claim, start == null ? UNTRIED : find(start)), worker)
        .join();
  }

  /** What {@link Introducer} tells that key. A used invitation's is replaced by its device's. */
  List<Message> introduce(VerifyingKey key, Function<VerifyingKey, List<Message>> introducer) {
    Roster roster = roster();
    UnitInfo unit = roster.unitWithKey(key);
    if (unit != null && roster.invitedUntil(unit.id()) != null) {
      Refused refusal = refusalOfNewDevice(unit.id());
      return refusal == null ? introducer.apply(key) : List.of(refusal);
    }
    return introducer.apply(
        uses.all().stream()
            .filter(use -> unit == null && use.admitted() && use.claim().device().equals(key))
            .flatMap(use -> Stream.ofNullable(roster.keyOf(use.claim().unit())))
            .findAny()
            .orElse(key));
  }

  @Override
  public void close() {
    worker.close();
    if (unwritten) {
      write();
    }
  }

  private @Nullable Refused judge(long unit, Present shown) {
    DeviceClaim claim = shown.claim();
    if (claim.unit() != unit
        || !claim
            .device()
            .verifies(DeviceClaim.greeting(roster().cluster(), ownKey), shown.proof())) {
      return UNPROVED;
    }
    return judge(claim, UNTRIED);
  }

  /**
   * Hubs that were restored from an export with no claims know a log's records and not its device.
   * Only one that has the start of that log can be it, and until it has shown that, it shuts no
   * other out.
   */
  private @Nullable Refused judge(DeviceClaim claim, Finding<Entry> inLog) {
    long unit = claim.unit();
    if (isAdmitted(claim)) {
      return null;
    }
    if (!claim.holdsIn(roster())) {
      return UNPROVED;
    }
    Refused refusal = refusalOfNewDevice(unit);
    if (!USED.equals(refusal) && !isBegun(unit) && isAwaited(unit)) {
      if (!(inLog instanceof Finding.Found)) {
        return RESTORING;
      }
      refusal = EXPIRED.equals(refusal) ? null : refusal;
    }
    if (refusal == null && isBegun(unit)) {
      if (inLog instanceof Finding.Unknown) {
        return null;
      }
      refusal = inLog instanceof Finding.Absent ? USED : null;
    }

    if (refusal == null || refusal.equals(USED)) {
      note(List.of(new Use(claim, refusal == null)));
    }
    return refusal;
  }

  /** Keeps those that are news, and tells the neighbours. */
  private void note(List<Use> checked) {
    List<Use> news = checked.stream().filter(uses::add).toList();
    if (!news.isEmpty()) {
      neighbours.forEach(hub -> tell(hub, news));
      write();
    }
  }

  private void tell(int hub, List<Use> told) {
    told.stream()
        .gather(Gatherers.windowFixed(TellUses.MAX_USES))
        .forEach(some -> network.get().toPeerFromAnyThread(hub, new TellUses(some)));
  }

  /** A log with records was begun in time, though every hub that saw by whom may be gone. */
  private @Nullable Refused refusalOfNewDevice(long unit) {
    Roster roster = roster();
    UnitInfo info = roster.unit(unit);
    Long expiresMillis = roster.invitedUntil(unit);
    if (!uses.admitted(unit).isEmpty()) {
      return USED;
    }
    if (info == null || info.revoked() || expiresMillis == null) {
      return REVOKED;
    }
    long nowMillis = clock.get().wallMillis();
    return isBegun(unit)
            || nowMillis < expiresMillis
            || (expiresMillis != 0 && mayHaveComeUnseen(unit, roster, nowMillis))
        ? null
        : EXPIRED;
  }

  /**
   * Whether a forced change has lately replaced every hub that could have let its device in. The
   * device may have the only copy of saved records, so it is given time to return.
   */
  private static boolean mayHaveComeUnseen(long unit, Roster roster, long nowMillis) {
    int forced = roster.lastForcedEpoch();
    if (forced == 0
        || roster.quorum(forced).hubs().stream().anyMatch(roster.quorum(forced - 1)::contains)) {
      return false;
    }
    int size = (int) roster.size();
    while (roster.epochAt(size) >= forced) {
      size--;
    }
    return UnitId.ordinal(unit) <= roster.unitCountAt(size)
        && nowMillis - roster.records().get(size).timeMillis() < TIME_TO_RETURN.toMillis();
  }

  private boolean isBegun(long unit) {
    HubView view = views.get();
    return view != null && view.holdings().frontier().sizeOf(unit) > 0;
  }

  /** Whether a forced change says that the log has begun, so that some device has come. */
  private boolean isAwaited(long unit) {
    HubView view = views.get();
    return view == null || view.awaited().stream().anyMatch(entry -> entry.unit() == unit);
  }

  private boolean isAdmitted(DeviceClaim claim) {
    return uses.admitted(claim.unit()).contains(claim.device());
  }

  private void fromPeer(int hub, InvitationMessage message) {
    room.release();
    if (message instanceof AskUses(List<Long> sums)) {
      tell(hub, uses.beyond(sums));
    } else if (message instanceof TellUses(List<Use> told)) {
      told.stream()
          .filter(use -> roster().unit(use.claim().unit()) != null && uses.isNews(use))
          .takeWhile(use -> use.claim().holdsIn(roster()))
          .forEach(use -> unwritten |= uses.add(use));
    }
  }

  private void tick() {
    if (unwritten) {
      write();
    }
    List<Integer> linked = List.copyOf(neighbours);
    if (!linked.isEmpty()) {
      ask(linked.get(Math.floorMod(turn++, linked.size())));
    }
  }

  private void ask(int hub) {
    Roster roster = roster();
    if (roster.units().stream().anyMatch(unit -> roster.invitedUntil(unit.id()) != null)) {
      network.get().toPeerFromAnyThread(hub, new AskUses(uses.sums()));
    }
  }

  /** If the disk refuses, peers have been told, and it is tried again. */
  private void write() {
    byte[] body = new Encoder().list(uses.all(), Use::write).toByteArray();
    try {
      disk.replace(FILE, new Encoder().u8(VERSION).hash(Hash.of(body)).raw(body).toByteArray());
      unwritten = false;
    } catch (IOException _) {
      unwritten = true;
    }
  }

  /** The one by which connections are admitted, which may be ahead of the hub's view. */
  private Roster roster() {
    return Objects.requireNonNull(network.get().roster());
  }
}
