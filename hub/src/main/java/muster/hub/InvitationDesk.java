package muster.hub;

import static muster.protocol.wire.InvitationMessage.EXPIRED;
import static muster.protocol.wire.InvitationMessage.REVOKED;
import static muster.protocol.wire.InvitationMessage.USED;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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
import muster.hub.net.Network;
import muster.io.disk.Disk;
import muster.io.os.BackgroundJobs;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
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
  private static final int MAX_WAITING_MESSAGES = 256;

  /** A unit sends little more than its hello before it is answered. */
  private static final int MAX_HELD_EVENTS = 4;

  private static final Refused UNPROVED =
      new Refused(Refused.Cause.BAD_SIGNATURE, "an invited unit must show its device's key");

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

  /** On the event loop, holds back the events of an invited unit until its device is let in. */
  Consumer<Event> before(Consumer<Event> next) {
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
                if (refusal != null) {
                  network.get().toUnit(session, refusal);
                } else if (held.remove(session) != null) {
                  events.remove(1);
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

  /** For a device that has signed a parcel of a pouch. Null if it is let in. It blocks. */
  @Nullable Refused admit(DeviceClaim claim) {
    return CompletableFuture.supplyAsync(() -> judge(claim), worker).join();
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
    return judge(claim);
  }

  private @Nullable Refused judge(DeviceClaim claim) {
    long unit = claim.unit();
    if (uses.admitted(unit).contains(claim.device())) {
      return null;
    }
    if (!claim.holdsIn(roster())) {
      return UNPROVED;
    }
    Refused refusal = refusalOfNewDevice(unit);
    Use use = new Use(claim, refusal == null);
    if ((refusal == null || refusal.equals(USED)) && uses.add(use)) {
      neighbours.forEach(hub -> network.get().toPeerFromAnyThread(hub, new TellUses(List.of(use))));
      write();
    }
    return refusal;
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
    HubView view = views.get();
    boolean isBegun =
        view != null
            && view.holdings().frontier().entriesOf(unit).stream().anyMatch(end -> end.size() > 0);
    return isBegun || clock.get().wallMillis() < expiresMillis ? null : EXPIRED;
  }

  private void fromPeer(int hub, InvitationMessage message) {
    room.release();
    if (message instanceof AskUses(List<Long> sums)) {
      uses.beyond(sums).stream()
          .gather(Gatherers.windowFixed(TellUses.MAX_USES))
          .forEach(some -> network.get().toPeerFromAnyThread(hub, new TellUses(some)));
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
