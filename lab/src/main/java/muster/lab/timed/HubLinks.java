package muster.lab.timed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.client.datagram.Parcel;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.intake.NewestHeads;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** A hub's connections, in place of {@code hub.net}. */
final class HubLinks implements Endpoint.Owner {
  private static final int MAX_RUNS_AT_ONCE = 1_000;

  private static final class Session {
    final long number;
    final ArrayDeque<Message> waiting = new ArrayDeque<>();
    boolean paused;

    Session(long number) {
      this.number = number;
    }
  }

  private static final class Pulls {
    final ArrayDeque<PeerMessage.Pull> waiting = new ArrayDeque<>();
    boolean busy;
  }

  private record PullLane(Conduit conduit, Lane lane) {}

  private record Unchecked(int hub, PeerMessage.Bundle bundle, int bytes) {}

  private record CheckThread(Processor.Worker worker, ArrayDeque<Unchecked> waiting) {}

  private final HubSite site;
  private final HubSite.Program program;
  private final Computer computer;
  private final Endpoint endpoint;
  private final Processor.Worker unitThread;
  private final List<CheckThread> checkers = new ArrayList<>();
  private final Map<Integer, Conduit> peers = new HashMap<>();
  private final Set<Integer> enrolled = new HashSet<>();
  private final Set<Integer> dialling = new HashSet<>();
  private final Map<Conduit, Session> sessions = new HashMap<>();
  private final Map<Long, Conduit> units = new HashMap<>();
  private final Map<PullLane, Pulls> pulls = new HashMap<>();
  private long lastSession;
  private long droppedMessages;

  HubLinks(HubSite site, HubSite.Program program) {
    this.site = site;
    this.program = program;
    this.computer = site.computer;
    this.endpoint = new Endpoint(computer, this);
    this.unitThread = computer.processor.newWorker();
    for (int i = 0; i < Math.clamp(computer.processor.cores() / 2, 1, 4); i++) {
      checkers.add(new CheckThread(computer.processor.newWorker(), new ArrayDeque<>()));
    }
  }

  /** Takes the effects that concern links. */
  void carryOut(Effect effect) {
    switch (effect) {
      case Effect.ToPeers(List<Integer> hubs, Message message) ->
          send(hubs.stream().map(peers::get).toList(), message, Lane.LIVE);
      case Effect.ToUnit(long session, Message message) -> toUnit(session, message);
      case Effect.Serve(int hub, PeerMessage.Pull pull) -> serve(hub, pull);
      case Effect.Throttle(long number, boolean paused) -> {
        Session session = sessions.get(units.get(number));
        if (session != null) {
          session.paused = paused;
          program.loop.run(() -> drain(session));
        }
      }
      case Effect.Enrolled next -> {
        enrolled.clear();
        enrolled.addAll(next.peers());
        next.peers().forEach(hub -> dial(hub, 0));
      }
      default -> throw new IllegalArgumentException("not for a link: " + effect);
    }
  }

  void close() {
    endpoint.close();
  }

  @Override
  public boolean admits(Conduit conduit) {
    if (!conduit.peer.id.isHub()) {
      return !enrolled.isEmpty();
    }
    int hub = conduit.peer.id.index();
    Conduit live = peers.get(hub);
    return enrolled.contains(hub)
        && (live == null
            || conduit.dialled == live.dialled
            || conduit.dialled == (computer.id.index() < hub));
  }

  @Override
  public void opened(Conduit conduit) {
    int index = conduit.peer.id.index();
    if (conduit.peer.id.isHub()) {
      if (conduit.dialled) {
        dialling.remove(index);
      }
      Conduit replaced = peers.put(index, conduit);
      if (replaced != null) {
        replaced.close();
      }
      program.post(new Event.PeerUp(index));
    } else {
      sessions.put(conduit, new Session(++lastSession));
      units.put(lastSession, conduit);
      program.post(new Event.UnitUp(lastSession, site.setting.unitId(index)));
    }
  }

  @Override
  public void closed(Conduit conduit) {
    int index = conduit.peer.id.index();
    Session session = sessions.remove(conduit);
    if (session != null) {
      units.remove(session.number);
      session.waiting.clear();
      program.post(new Event.UnitDown(session.number));
    } else if (conduit.peer.id.isHub()) {
      if (peers.remove(index, conduit)) {
        site.trace.log("lost h" + index);
        program.post(new Event.PeerDown(index));
      } else if (conduit.dialled) {
        dialling.remove(index);
      }
      dial(index, computer.id.index() < index ? 300 : 1_000);
    }
  }

  @Override
  public void received(Conduit conduit, byte[] frame) {
    Message message = site.setting.messages().decode(frame);
    int hub = conduit.peer.id.index();
    Session session = sessions.get(conduit);
    if (session != null) {
      List<Run> runs = message instanceof UnitMessage.Append it ? List.of(it.run()) : List.of();
      site.trace.received(runs);
      checked(
          unitThread,
          runs,
          () -> {
            session.waiting.add(message);
            drain(session);
          });
    } else if (message instanceof PeerMessage.Bundle bundle) {
      site.trace.received(bundle.runs());
      if (!bundle.forwardTo().isEmpty()) {
        program.post(new Event.ToRelay(bundle));
      }
      CheckThread checker = checkers.get(bundle.origin() % checkers.size());
      endpoint.heldBytes += frame.length;
      checker.waiting.add(new Unchecked(hub, bundle.forwardedTo(List.of()), frame.length));
      checker.worker.run(() -> checkWaiting(checker));
    } else if (message instanceof PeerMessage.Pulled pulled) {
      site.trace.received(pulled.runs());
      checked(checkers.getFirst().worker, pulled.runs(), () -> fromPeer(conduit, message));
    } else {
      program.loop.run(() -> fromPeer(conduit, message));
    }
  }

  private void fromPeer(Conduit conduit, Message message) {
    if (conduit.isOpen()) {
      program.handle(new Event.FromPeer(conduit.peer.id.index(), message));
    }
  }

  private void drain(Session session) {
    while (!session.paused && !session.waiting.isEmpty() && units.containsKey(session.number)) {
      program.handle(new Event.FromUnit(session.number, session.waiting.remove()));
    }
  }

  private void checked(Processor.Worker thread, List<Run> runs, Runnable onLoop) {
    thread.run(() -> {
      check(runs);
      thread.then(() -> program.loop.run(onLoop));
    });
  }

  private void checkWaiting(CheckThread checker) {
    List<Unchecked> taken = new ArrayList<>();
    for (int runs = 0; runs < MAX_RUNS_AT_ONCE && !checker.waiting.isEmpty(); ) {
      taken.add(checker.waiting.remove());
      runs += taken.getLast().bundle.runs().size();
    }
    if (taken.isEmpty()) {
      return;
    }
    List<PeerMessage.Bundle> joined =
        NewestHeads.join(taken.stream().map(it -> it.bundle).toList());
    joined.forEach(bundle -> check(bundle.runs()));
    Runnable deliver =
        () -> {
          for (int i = 0; i < taken.size(); i++) {
            endpoint.heldBytes -= taken.get(i).bytes;
            program.handle(new Event.FromPeer(taken.get(i).hub, joined.get(i)));
          }
        };
    checker.worker.then(() -> program.loop.run(deliver));
  }

  private void check(List<Run> runs) {
    Roster roster = site.setting.roster();
    for (Run run : runs) {
      computer.processor.charge(Cost.RECORD_HASHED, run.records().size());
      VerifyingKey key = roster.keyOf(run.unit());
      if (key != null && !run.records().isEmpty()) {
        var _ = run.head().verifies(roster.cluster(), key);
      }
    }
  }

  private void dial(int hub, long delayMillis) {
    if (!peers.containsKey(hub) && dialling.add(hub)) {
      computer.later(
          computer.nanos() + delayMillis * Computer.MILLI,
          () -> {
            if (peers.containsKey(hub) || !enrolled.contains(hub)) {
              dialling.remove(hub);
            } else {
              Conduit.dial(endpoint, site.hubs.get(hub));
            }
          });
    }
  }

  private void toUnit(long session, Message message) {
    Conduit conduit = units.get(session);
    send(Collections.singletonList(conduit), message, Lane.LIVE);
    if (conduit != null && message instanceof HubMessage.Refused) {
      closed(conduit);
      computer.later(computer.nanos() + Computer.SECOND, conduit::close);
    }
  }

  private void send(List<? extends @Nullable Conduit> conduits, Message meant, Lane lane) {
    Message message = program.outgoing(meant);
    if (message == null) {
      return;
    }
    byte[] frame = Wire.encode(message);
    boolean records = message instanceof PeerMessage && message.carriesRecords();
    boolean forRelay = message instanceof PeerMessage.Bundle it && !it.forwardTo().isEmpty();
    Parcel parcel = new Parcel(frame, !records, forRelay || message instanceof HubMessage.Receipts);
    String name = classOf(message, lane);
    for (Conduit conduit : conduits) {
      if (conduit != null) {
        site.trace.count(name, frame.length);
        if (!conduit.send(frame, parcel, records, lane)) {
          site.trace.count("dropped_messages", 1);
        }
      }
    }
    site.trace.count("dropped_messages", endpoint.tally.messagesDropped() - droppedMessages);
    droppedMessages = endpoint.tally.messagesDropped();
  }

  private String classOf(Message message, Lane lane) {
    return switch (message) {
      case PeerMessage.Bundle it when it.origin() != computer.id.index() -> "relayed_bytes";
      case PeerMessage.Bundle _ -> "own_bytes";
      case PeerMessage.Pulled _ -> lane == Lane.BULK ? "bulk_bytes" : "repair_bytes";
      default -> "control_bytes";
    };
  }

  private void serve(int hub, PeerMessage.Pull pull) {
    Conduit conduit = peers.get(hub);
    if (conduit != null) {
      PullLane lane = new PullLane(conduit, pull.lane());
      Pulls queue = pulls.computeIfAbsent(lane, _ -> new Pulls());
      if (queue.waiting.size() == Wire.MAX_PULLS) {
        queue.waiting.remove();
      }
      queue.waiting.add(pull);
      if (!queue.busy) {
        serveNext(lane, queue);
      }
    }
  }

  private void serveNext(PullLane lane, Pulls queue) {
    queue.busy = !queue.waiting.isEmpty() && lane.conduit.isOpen();
    if (!queue.busy) {
      pulls.remove(lane);
    } else if (lane.conduit.hasBacklog(lane.lane)) {
      computer.later(computer.nanos() + 2 * Computer.MILLI, () -> serveNext(lane, queue));
    } else {
      program.read(
          queue.waiting.remove(),
          answer -> {
            send(List.of(lane.conduit), answer, lane.lane);
            serveNext(lane, queue);
          });
    }
  }
}
