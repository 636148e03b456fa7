package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import muster.client.outbox.Outbox;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.unit.SharedChecks;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Hello;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;

/** One real unit and its outbox, on a simulated clock and link, with hubs that follow a script. */
final class UnitRig {
  /** A hub with more than its share of the work quotes a long time for a save. */
  static final Credit CROWDED = new Credit(Credit.FIRST_BYTES, 0, 0, 400);

  private static final int PACKET_BYTES = 1_200;

  /** How one hub behaves. */
  static final class Script {
    boolean down;
    boolean paused;

    /** Whether a dial of any port but its first meets silence. */
    boolean firewalled;

    /** Whether every dial meets silence. */
    boolean unreachable;

    boolean refuses;
    boolean crowded;

    /** Whether its welcome shows none of the log, and it never becomes current. */
    boolean behind;

    /** How long it takes over each message. */
    long lateMillis;

    List<Integer> signers = List.of(0, 1, 2, 3, 4);

    /** Whether it spreads nothing, and is the first with receipts for what another hub has. */
    boolean collects;

    /** The least time between two sets of receipts. */
    long dripMillis;

    /** How fast it gets a backlog saved. */
    long savedBytesPerMilli = Long.MAX_VALUE;

    /** Whether it welcomes a unit and then ignores its batches. */
    boolean discards;

    /** The patience that it asks for at each batch. */
    long patienceMillis;

    /** Whether it tells a newcomer so too. */
    boolean candid;

    /** What it sends before its welcome, unless the unit's roster is as long. */
    List<Run> roster = List.of();

    HubMessage.PartsHeld parts = HubMessage.PartsHeld.NONE;
  }

  record Sent(long atMillis, int hub, Message message) {}

  private record Task(long atMillis, long order, Runnable action) {}

  private static final class Link {
    int hub;
    long readyAtMillis;
    long sendsFromMillis;
    long sendsUntilMillis;
    long receiptsAtMillis;
    long sentBytes;
    long receivedBytes;
    Peaks peaks;
  }

  final ScriptedHubs hubs;
  final MemoryDisk disk;
  final Outbox outbox;
  final UnitNode node;
  final List<Script> scripts = Stream.generate(Script::new).limit(5).toList();
  final List<Sent> sent = new ArrayList<>();
  final List<Integer> dials = new ArrayList<>();
  final List<Run> storedRosters = new ArrayList<>();
  long nowMillis;
  long oneWayMillis = 10;
  long gatherMillis = 100;
  long uplinkBytesPerMilli = 2_500;
  long rosterBytesPerMilli = 8;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::order));
  private final Map<Long, Link> links = new HashMap<>();
  private long order;
  private long wakeAtMillis;
  private long uplinkFreeAtMillis;

  UnitRig() throws IOException {
    this(new ScriptedHubs(), new MemoryDisk(1));
  }

  UnitRig(ScriptedHubs hubs, MemoryDisk disk) throws IOException {
    this.hubs = hubs;
    this.disk = disk;
    this.outbox = Outbox.open(disk, ScriptedHubs.UNIT, Long.MAX_VALUE);
    this.node =
        new UnitNode(
            ScriptedHubs.PLAN.keyOf("u0"), ScriptedHubs.ROSTER, outbox, new SharedChecks());
  }

  void append(List<FieldRecord> records) {
    try {
      outbox.append(records.iterator(), null);
      outbox.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    handle(new UnitEvent.Tick());
  }

  /** Appends one record, and returns how long it takes to be saved. */
  long saveOne() {
    append(Records.of("at" + nowMillis, 1, 700));
    return runUntilSaved();
  }

  /** Tries for a minute, and returns why the unit is not settled, or null. */
  String settle() {
    long endMillis = nowMillis + 60_000;
    at(endMillis, () -> {});
    handle(new UnitEvent.Settle(60_000));
    runUntil(() -> node.unsettled() == null || nowMillis >= endMillis);
    return node.unsettled();
  }

  long runUntilSaved() {
    return runUntil(() -> node.progress().unsaved() == 0);
  }

  /** Returns the time that it took, and fails after ten minutes of it. */
  long runUntil(BooleanSupplier condition) {
    long startMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis - startMillis > 600_000) {
        throw new AssertionError("stuck at " + node.progress() + " after dialling " + dials);
      }
      if (!tasks.isEmpty() && tasks.peek().atMillis <= wakeAtMillis) {
        nowMillis = Math.max(nowMillis, tasks.peek().atMillis);
        tasks.poll().action.run();
      } else {
        nowMillis = Math.max(nowMillis, wakeAtMillis);
        handle(new UnitEvent.Tick());
        assertThat(wakeAtMillis).as("the next tick").isGreaterThan(nowMillis);
      }
    }
    return nowMillis - startMillis;
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    at(endMillis, () -> {});
    runUntil(() -> nowMillis >= endMillis);
  }

  /** Hands the unit a message on each open link. */
  void deliver(Message message) {
    List.copyOf(links.keySet()).forEach(link -> handle(new UnitEvent.Received(link, message)));
  }

  void cutLinks() {
    List<Long> cut = List.copyOf(links.keySet());
    links.clear();
    uplinkFreeAtMillis = nowMillis;
    cut.forEach(link -> handle(new UnitEvent.Closed(link, "closed the connection")));
  }

  void kill(int hub) {
    scripts.get(hub).down = true;
    for (long id : links.keySet().stream().filter(id -> links.get(id).hub == hub).toList()) {
      links.remove(id);
      handle(new UnitEvent.Closed(id, "closed the connection"));
    }
  }

  int openLinks() {
    return links.size();
  }

  Entry entry() {
    return new Entry(ScriptedHubs.UNIT, outbox.queued().size(), outbox.queued().root());
  }

  List<Append> appends() {
    return sent.stream()
        .filter(each -> each.message instanceof Append)
        .map(each -> (Append) each.message)
        .toList();
  }

  long recordsSent() {
    return appends().stream().mapToLong(append -> append.run().records().size()).sum();
  }

  void handle(UnitEvent event) {
    for (UnitEffect effect : node.handle(event, new Moment(nowMillis * 1_000_000, nowMillis))) {
      switch (effect) {
        case UnitEffect.Dial dial -> dial(dial.link(), dial.hub());
        case UnitEffect.Send send -> send(send.link(), Wire.encode(send.message()), null);
        case UnitEffect.SendParts send -> {
          send.parts().forEach(part -> send(send.link(), Wire.encode(part), send.append()));
        }
        case UnitEffect.HangUp hangUp -> hangUp(hangUp.link());
        case UnitEffect.StoreRoster store -> storedRosters.add(store.run());
        case UnitEffect.WakeAt wake -> wakeAtMillis = wake.monotonicMillis();
        case UnitEffect.Report _ -> {}
      }
    }
  }

  /** What a link has yet to send goes with it. */
  private void hangUp(long id) {
    Link link = links.remove(id);
    if (link != null && link.sendsUntilMillis == uplinkFreeAtMillis) {
      uplinkFreeAtMillis = Math.max(nowMillis, link.sendsFromMillis);
    }
  }

  private void dial(long id, HubInfo at) {
    int hub = at.id();
    dials.add(hub);
    if (scripts.get(hub).unreachable
        || (scripts.get(hub).firewalled && at.port() != ScriptedHubs.ROSTER.hub(hub).port())) {
      return;
    }
    if (scripts.get(hub).down) {
      at(nowMillis + 2 * oneWayMillis, () -> handle(new UnitEvent.Closed(id, "is down")));
      return;
    }
    Link link = new Link();
    link.hub = hub;
    link.readyAtMillis = nowMillis + 4 * oneWayMillis + 2 * scripts.get(hub).lateMillis;
    links.put(id, link);
    at(nowMillis + 2 * oneWayMillis, () -> handle(new UnitEvent.Reached(id)));
  }

  /** The last of a record's parts stands for the whole append. */
  private void send(long id, byte[] frame, Append whole) {
    Link link = links.get(id);
    if (link == null) {
      return;
    }
    Message decoded = Wire.decode(frame);
    Message message = decoded instanceof UnitMessage.AppendParts ? whole : decoded;
    sent.add(new Sent(nowMillis, link.hub, message));
    if (message instanceof Hello) {
      // Each link has its own queue, so a hello waits only for what is already on the wire.
      long waitMillis =
          Math.clamp(uplinkFreeAtMillis - nowMillis, 0, PACKET_BYTES / uplinkBytesPerMilli);
      arrive(id, link, message, nowMillis + waitMillis);
      return;
    }
    long startMillis = Math.max(nowMillis, uplinkFreeAtMillis);
    uplinkFreeAtMillis = startMillis + frame.length / uplinkBytesPerMilli;
    link.sendsFromMillis =
        startMillis == link.sendsUntilMillis ? link.sendsFromMillis : startMillis;
    link.sendsUntilMillis = uplinkFreeAtMillis;
    for (int bytes = PACKET_BYTES; bytes < frame.length; bytes += PACKET_BYTES) {
      move(id, startMillis + bytes / uplinkBytesPerMilli + 2 * oneWayMillis, PACKET_BYTES, 0);
    }
    move(id, uplinkFreeAtMillis + 2 * oneWayMillis, (frame.length - 1) % PACKET_BYTES + 1, 0);
    arrive(id, link, message, uplinkFreeAtMillis);
  }

  private void arrive(long id, Link link, Message message, long leftAtMillis) {
    at(
        Math.max(leftAtMillis, link.readyAtMillis)
            + oneWayMillis
            + scripts.get(link.hub).lateMillis,
        () -> {
          if (links.containsKey(id) && !scripts.get(link.hub).paused) {
            serve(id, link, message);
          }
        });
  }

  private void move(long id, long atMillis, int sentBytes, int receivedBytes) {
    at(
        atMillis,
        () -> {
          Link link = links.get(id);
          if (link != null && !scripts.get(link.hub).paused) {
            link.sentBytes += sentBytes;
            link.receivedBytes += receivedBytes;
            long roundTripMillis = 2 * oneWayMillis + PACKET_BYTES / uplinkBytesPerMilli;
            handle(new UnitEvent.Moved(id, link.sentBytes, link.receivedBytes, roundTripMillis));
          }
        });
  }

  /** Returns when the last of it has left. */
  private long sendRoster(long id, List<Run> runs) {
    long leftAtMillis = nowMillis;
    for (Run run : runs) {
      for (int bytes = PACKET_BYTES; bytes < run.byteSize(); bytes += PACKET_BYTES) {
        leftAtMillis += PACKET_BYTES / rosterBytesPerMilli;
        move(id, leftAtMillis + oneWayMillis, 0, PACKET_BYTES);
      }
      reply(id, leftAtMillis, new HubMessage.RosterUpdate(run));
    }
    return leftAtMillis;
  }

  private void serve(long id, Link link, Message message) {
    Script script = scripts.get(link.hub);
    if (script.refuses) {
      reply(id, nowMillis, new HubMessage.Refused(HubMessage.Refused.Cause.DISK_FULL, "no room"));
    } else if (message instanceof Hello hello) {
      long freeAtMillis =
          sendRoster(
              id, script.roster.stream().filter(run -> run.end() > hello.roster().size()).toList());
      long patienceMillis = script.candid ? script.patienceMillis : 0;
      reply(id, freeAtMillis, script.parts);
      reply(
          id,
          freeAtMillis,
          script.crowded ? CROWDED : new Credit(Credit.FIRST_BYTES, 0, patienceMillis, 60));
      reply(
          id,
          freeAtMillis,
          script.behind
              ? new HubMessage.Welcome(List.of(), List.of(), List.of())
              : hubs.welcome(hello.log()));
      reply(id, freeAtMillis, new Message.StandingBody(ScriptedHubs.SOUND));
    } else if (message instanceof UnitMessage.Part part) {
      assertThat(part.offset())
          .isLessThanOrEqualTo(script.parts.id() == part.id() ? script.parts.bytes() : 0);
      script.parts = new HubMessage.PartsHeld(part.id(), part.offset() + part.bytes().length());
    } else if (message instanceof UnitMessage.Reserve reserve) {
      reply(id, nowMillis, new HubMessage.Reserved(reserve.wantedBytes()));
    } else if (message instanceof UnitMessage.Inquiry(long number, Entry log)) {
      if (!script.behind) {
        reply(id, nowMillis, new HubMessage.Finding(number, hubs.welcome(log).ahead()));
      }
    } else if (message instanceof Append(Run run, boolean wantsReceipts, long _)) {
      if (script.patienceMillis > 0) {
        reply(id, nowMillis, new Credit(Credit.FIRST_BYTES, 0, script.patienceMillis, 60));
      }
      if (script.discards) {
        return;
      }
      script.parts = HubMessage.PartsHeld.NONE;
      Peaks before = run.before() == null ? link.peaks : run.before();
      hubs.store(run, before);
      link.peaks = run.sealedAfter(before);
      reply(id, nowMillis, new HubMessage.Accepted(run.head().entry()));
      if (wantsReceipts && !script.signers.isEmpty() && !script.collects) {
        link.receiptsAtMillis =
            Math.max(
                nowMillis + gatherMillis,
                link.receiptsAtMillis
                    + script.dripMillis
                    + run.byteSize() / script.savedBytesPerMilli);
        Message receipts = ScriptedHubs.receipts(run.head().entry(), script.signers);
        reply(id, link.receiptsAtMillis, receipts);
        links.keySet().stream()
            .filter(other -> scripts.get(links.get(other).hub).collects)
            .forEach(other -> reply(other, link.receiptsAtMillis - 10, receipts));
      }
    }
  }

  private void reply(long id, long leavesAtMillis, Message message) {
    at(
        leavesAtMillis + oneWayMillis,
        () -> {
          if (links.containsKey(id)) {
            handle(new UnitEvent.Received(id, Wire.decode(Wire.encode(message))));
          }
        });
  }

  private void at(long atMillis, Runnable action) {
    tasks.add(new Task(atMillis, order++, action));
  }
}
