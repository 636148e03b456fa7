package muster.lab.timed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.proof.roster.HubInfo;
import muster.protocol.runner.UnitHost;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.ProgressWatch;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** A unit's connections, in place of the sockets of {@code client.unit}. */
final class UnitLinks implements VirtualPort.Owner {
  /** One link, from its dial until it is closed. */
  private final class Open implements UnitHost.Connection {
    final long link;
    final VirtualConnection conduit;
    final Endpoint endpoint;
    final List<Message> early = new ArrayList<>();
    @Nullable ProgressWatch watch;

    Open(long link, VirtualConnection conduit) {
      this.link = link;
      this.conduit = conduit;
      this.endpoint = Endpoint.forUnit(tally, port.computer.random, port.micros());
    }

    @Override
    public void send(Message message) {
      if (conduit.isOpen()) {
        boolean part = message instanceof AttachmentMessage.UploadPart;
        conduit.send(part ? TrafficClass.BULK : TrafficClass.CONTROL, Wire.encode(message), !part);
      } else {
        early.add(message);
      }
    }

    @Override
    public void close() {
      open.remove(conduit);
      conduit.close();
    }
  }

  private final Setting setting;
  private final List<Computer> hubs;
  private final Consumer<UnitEvent> node;
  private final VirtualPort port;
  private final Tally tally = new Tally();
  private final Map<VirtualConnection, Open> open = new LinkedHashMap<>();

  UnitLinks(Computer computer, Setting setting, List<Computer> hubs, Consumer<UnitEvent> node) {
    this.setting = setting;
    this.hubs = hubs;
    this.node = event -> computer.later(computer.nanos(), () -> node.accept(event));
    this.port = new VirtualPort(computer, this);
  }

  UnitHost.Connection dial(long link, HubInfo hub) {
    VirtualConnection conduit =
        VirtualConnection.dial(
            port, hubs.get(hub.id()), VirtualConnection.DIAL_LIMIT_NANOS / Computer.MILLI);
    conduit.whenReached(() -> node.accept(new UnitEvent.Reached(link)));
    Open dialled = new Open(link, conduit);
    open.put(conduit, dialled);
    return dialled;
  }

  void close() {
    port.close();
  }

  @Override
  public boolean admits(VirtualConnection conduit) {
    return conduit.dialled;
  }

  @Override
  public void opened(VirtualConnection conduit) {
    Open link = requireNonNull(open.get(conduit));
    link.early.forEach(link::send);
  }

  @Override
  public Circuit open(VirtualConnection conduit, Circuit.Setup setup) {
    Open link = requireNonNull(open.get(conduit));
    Circuit.Listener listener =
        conduit.listener(
            link.endpoint,
            (_, frame) ->
                node.accept(new UnitEvent.Received(link.link, setting.messages().decode(frame))));
    Circuit circuit = link.endpoint.open(setup, listener, port.micros());
    link.watch = new ProgressWatch(circuit);
    return circuit;
  }

  @Override
  public long poll(long nowMicros) {
    long dueAtMicros = Long.MAX_VALUE;
    for (Open link : open.values()) {
      dueAtMicros = Math.min(dueAtMicros, link.endpoint.poll(nowMicros));
      ProgressWatch watch = link.watch;
      ProgressWatch.Totals totals = watch == null ? null : watch.poll(nowMicros);
      if (totals != null) {
        node.accept(new UnitEvent.Moved(link.link, totals));
      }
    }
    return dueAtMicros;
  }

  @Override
  public void closed(VirtualConnection conduit) {
    long link = requireNonNull(open.remove(conduit)).link;
    node.accept(new UnitEvent.Closed(link, "closed the connection"));
  }
}
