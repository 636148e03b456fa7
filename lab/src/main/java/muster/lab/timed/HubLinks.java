package muster.lab.timed;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;
import muster.proof.log.Run;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.runner.Dialling;
import muster.protocol.runner.HubConnections;
import muster.protocol.runner.PullQueue;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.LinkState;
import muster.transport.flow.RoundPace;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** A hub's connections, in place of {@code hub.net}. */
final class HubLinks implements HubConnections, VirtualPort.Owner, Mesh.Listener {

  private final HubSite site;
  private final HubSite.Program program;
  private final Computer computer;
  private final VirtualPort port;
  private final Tally tally = new Tally();
  private final RoundPace pace = new RoundPace();
  private final Mesh mesh;
  private final Processor.Worker unitThread;
  private final List<Processor.Worker> checkers = new ArrayList<>();
  private final Map<Integer, VirtualConnection> peers = new HashMap<>();
  private final Set<Integer> enrolled = new HashSet<>();
  private final Map<Integer, Dialling> dialling = new HashMap<>();
  private final Map<VirtualConnection, Long> sessions = new HashMap<>();
  private final Map<Long, VirtualConnection> units = new HashMap<>();
  private final Map<VirtualPullLine, PullQueue> pulls = new HashMap<>();
  private long lastSession;

  HubLinks(HubSite site, HubSite.Program program) {
    this.site = site;
    this.program = program;
    this.computer = site.computer;
    this.port = new VirtualPort(computer, this);
    this.mesh = new Mesh(Wire.MAX_FRAME_BYTES, tally, computer.random.split(), this, port.micros());
    site.trace.watch(tally, mesh::state);
    this.unitThread = computer.processor.newWorker();
    for (int i = 0; i < Math.clamp(computer.processor.cores() / 2, 1, 4); i++) {
      checkers.add(computer.processor.newWorker());
    }
  }

  void enrol(List<Integer> hubs) {
    enrolled.clear();
    enrolled.addAll(hubs);
    hubs.forEach(hub -> dial(hub, 0));
  }

  @Override
  public void toPeer(int hub, Message message) {
    send(peers.get(hub), message, message.trafficClass(0));
  }

  @Override
  public void broadcast(List<Integer> hubs, int signers, PeerMessage.Bundle bundle) {
    pass(bundle, frame -> mesh.broadcast(bundle.origin(), hubs, signers, frame, port.micros()));
  }

  @Override
  public void forward(List<Integer> hubs, PeerMessage.Bundle bundle) {
    pass(bundle, frame -> mesh.forward(bundle.origin(), hubs, frame, port.micros()));
  }

  private void pass(PeerMessage.Bundle bundle, Consumer<byte[]> send) {
    Message told = program.outgoing(bundle);
    if (told != null) {
      send.accept(Wire.encode(told));
      port.stir();
    }
  }

  @Override
  public void fetch(PeerMessage.Pull pull) {
    program.read(pull, answer -> program.post(new Event.Fetched(answer)));
  }

  @Override
  public void advise(Mesh.Advice advice) {
    mesh.advise(advice);
    port.handshakes.lags(advice.lagMillis());
  }

  @Override
  public void flush() {
    if (pace.isSlow()) {
      port.endRest();
    }
  }

  @Override
  public long restNanos() {
    return pace.restNanos(mesh.state());
  }

  void close() {
    port.close();
  }

  void sendAboutShares(int hub, AttachmentMessage message) {
    send(peers.get(hub), message, message.trafficClass(Wire.encode(message).length));
  }

  boolean reaches(int hub) {
    return peers.containsKey(hub);
  }

  void waited(long micros) {
    mesh.waited(micros);
  }

  LinkState state() {
    return mesh.state();
  }

  @Override
  public long poll(long nowMicros) {

    return mesh.poll(nowMicros);
  }

  @Override
  public Circuit open(VirtualConnection conduit, Circuit.Setup setup) {
    Circuit.Listener listener =
        conduit.listener(mesh.endpoint(), (_, frame) -> received(conduit, frame));
    return conduit.peer.id.isHub()
        ? mesh.open(conduit.peer.id.index(), setup, listener, port.micros())
        : mesh.endpoint().open(setup, listener, port.micros());
  }

  @Override
  public @Nullable ByteBuffer relayed(ByteBuffer payload) {
    return program.relayed(payload);
  }

  @Override
  public void broadcast(int neighbour, int origin, ByteBuffer message) {
    byte[] frame = Carrier.copyOf(message);
    try {
      if (site.setting.messages().decode(frame) instanceof PeerMessage.Bundle bundle
          && bundle.origin() == origin) {
        site.trace.received(bundle.runs());
        site.trace.count("bundles_in", 1);
        site.trace.count("runs_in", bundle.runs().size());
        site.trace.count("relayed_bytes", neighbour == origin ? 0 : frame.length);
        port.heldBytes += frame.length;
        long arrivedAtMicros = port.micros();
        Runnable deliver =
            () -> {
              port.heldBytes -= frame.length;
              mesh.waited(port.micros() - arrivedAtMicros);
              chargeHashing(bundle.runs());
              program.handle(new Event.FromPeer(neighbour, bundle));
            };
        program.inOrder(Kind.RECORDS, deliver);
      }
    } catch (MalformedException _) {
      // A relay has spoiled it, and its records will be pulled.
    }
  }

  @Override
  public boolean admits(VirtualConnection conduit) {
    if (!conduit.peer.id.isHub()) {
      return !enrolled.isEmpty();
    }
    int hub = conduit.peer.id.index();
    VirtualConnection live = peers.get(hub);
    return enrolled.contains(hub)
        && (live == null
            || Dialling.replaces(conduit.dialled, live.dialled, computer.id.index() < hub));
  }

  @Override
  public void opened(VirtualConnection conduit) {
    int index = conduit.peer.id.index();
    if (conduit.peer.id.isHub()) {
      dialling.remove(index);
      VirtualConnection replaced = peers.put(index, conduit);
      if (replaced != null) {
        forgetPulls(replaced);
        replaced.close();
      }
      program.post(new Event.PeerUp(index));
      if (program.shares != null) {
        program.shares.run(node -> node.linkChanged(index));
      }
    } else {
      sessions.put(conduit, ++lastSession);
      units.put(lastSession, conduit);
      Event up = new Event.UnitUp(lastSession, site.setting.unitId(index));
      // Or its hello would pass it.
      program.inOrder(Kind.ACCEPTING, () -> program.handle(up));
    }
  }

  @Override
  public void closed(VirtualConnection conduit) {
    int index = conduit.peer.id.index();
    Long session = sessions.remove(conduit);
    if (session != null) {
      units.remove(session);
      program.post(new Event.UnitDown(session));
    } else if (conduit.peer.id.isHub()) {
      if (peers.remove(index, conduit)) {
        site.trace.log("lost h" + index);
        program.post(new Event.PeerDown(index));
        forgetPulls(conduit);
        dial(index, Dialling.redialMillis(computer.id.index() < index, false));
      } else if (conduit.dialled && dialling.containsKey(index)) {
        Dialling pace = dialling.get(index);
        attempt(index, pace, pace.pauseMillis(false));
      }
    }
  }

  private void received(VirtualConnection conduit, byte[] frame) {
    Message message = site.setting.messages().decode(frame);
    Long session = sessions.get(conduit);
    VirtualShares shares = program.shares;
    if (shares != null && message instanceof AttachmentMessage about) {
      site.trace.count(session == null ? "shares_in_bytes" : "uploads_in_bytes", frame.length);
      computer.later(computer.nanos(), () -> shares.run(node -> deliver(node, conduit, about)));
    } else if (session != null) {
      List<Run> runs = message instanceof UnitMessage.Append it ? List.of(it.run()) : List.of();
      site.trace.received(runs);
      site.trace.count("unit_hellos", message instanceof UnitMessage.Hello ? 1 : 0);
      runs.forEach(run -> site.trace.count("unit_records", run.records().size()));
      Runnable deliver = () -> program.handle(new Event.FromUnit(session, message));
      checked(unitThread, runs, () -> program.inOrder(Kind.ACCEPTING, deliver));
    } else if (message instanceof PeerMessage.Pulled pulled) {
      site.trace.received(pulled.runs());
      checked(
          checkers.getLast(),
          pulled.runs(),
          () -> program.inOrder(Kind.RECORDS, () -> fromPeer(conduit, message)));
    } else {
      site.trace.count("receipts_in", message instanceof PeerMessage.BundleReceipt ? 1 : 0);
      program.inOrder(Kind.ofPeers(message), () -> fromPeer(conduit, message));
    }
  }

  private void deliver(AttachmentNode node, VirtualConnection conduit, AttachmentMessage message) {
    int index = conduit.peer.id.index();
    if (message instanceof AttachmentMessage.OfUnit ofUnit) {
      node.fromUnit(
          site.setting.unitId(index), ofUnit, reply -> send(conduit, reply, TrafficClass.CONTROL));
    } else {
      node.fromHub(index, message);
    }
  }

  private void fromPeer(VirtualConnection conduit, Message message) {
    if (conduit.isOpen()) {
      program.handle(new Event.FromPeer(conduit.peer.id.index(), message));
    }
  }

  private void checked(Processor.Worker thread, List<Run> runs, Runnable next) {
    thread.run(() -> {
      check(runs);
      thread.then(next);
    });
  }

  @Override
  public void check(Effect.Check heads) {
    List<Runnable> parts = heads.split(checkers.size());
    int[] unfinished = {parts.size()};
    site.trace.count("heads_checked", heads.heads().size());
    for (int i = 0; i < parts.size(); i++) {
      Runnable part = parts.get(i);
      Processor.Worker thread = checkers.get(i);
      thread.run(() -> {
        part.run();
        thread.then(() -> {
          if (--unfinished[0] == 0) {
            program.post(new Event.Checked());
          }
        });
      });
    }
  }

  private void check(List<Run> runs) {
    chargeHashing(runs);
    for (Run run : runs) {
      var _ = run.records().isEmpty() || site.setting.roster().signed(run.head());
    }
  }

  private void chargeHashing(List<Run> runs) {
    runs.forEach(run -> computer.processor.charge(Cost.RECORD_HASHED, run.records().size()));
  }

  private void dial(int hub, int delayMillis) {
    Dialling pace = new Dialling(computer.random);
    if (!peers.containsKey(hub) && dialling.putIfAbsent(hub, pace) == null) {
      attempt(hub, pace, delayMillis);
    }
  }

  private void attempt(int hub, Dialling pace, int delayMillis) {
    computer.later(
        computer.nanos() + pace.jittered(delayMillis) * Computer.MILLI,
        () -> {
          if (!enrolled.contains(hub)) {
            dialling.remove(hub, pace);
          } else if (pace.equals(dialling.get(hub))) {
            VirtualConnection.dial(
                port,
                site.hubs.get(hub),
                pace.connectMillis(VirtualConnection.HUB_DEAD_AFTER_MILLIS));
          }
        });
  }

  @Override
  public void toUnit(long session, Message message) {
    VirtualConnection conduit = units.get(session);
    send(conduit, message, TrafficClass.CONTROL);
    if (conduit != null && message instanceof HubMessage.Refused) {
      closed(conduit);
      computer.later(computer.nanos() + Computer.SECOND, conduit::close);
    }
  }

  private void send(@Nullable VirtualConnection conduit, Message meant, TrafficClass trafficClass) {
    Message message = program.outgoing(meant);
    if (conduit != null && message != null) {
      conduit.send(trafficClass, Wire.encode(message), message instanceof HubMessage.Receipts);
    }
  }

  @Override
  public void serve(int hub, PeerMessage.Pull pull) {
    VirtualConnection conduit = peers.get(hub);
    if (conduit != null) {
      pulls
          .computeIfAbsent(
              new VirtualPullLine(computer, program, conduit, pull.lane().trafficClass()),
              PullQueue::new)
          .add(pull);
    }
  }

  private void forgetPulls(VirtualConnection conduit) {
    for (Lane lane : Lane.values()) {
      PullQueue queue =
          pulls.remove(new VirtualPullLine(computer, program, conduit, lane.trafficClass()));
      if (queue != null) {
        queue.clear();
      }
    }
  }
}
