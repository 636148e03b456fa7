package muster.lab.timed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.proof.roster.HubInfo;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.ProgressWatch;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;

/** A unit's connections, in place of the sockets of {@code client.unit}. */
final class UnitLinks implements VirtualPort.Owner {
  private record Open(long link, List<Message> early, Endpoint endpoint) {}

  private final Setting setting;
  private final List<Computer> hubs;
  private final Consumer<UnitEvent> node;
  private final VirtualPort port;
  private final Tally tally = new Tally();
  private final Map<Long, VirtualConnection> byLink = new HashMap<>();
  private final Map<Long, ProgressWatch> watches = new HashMap<>();
  private final Map<VirtualConnection, Open> open = new LinkedHashMap<>();

  UnitLinks(Computer computer, Setting setting, List<Computer> hubs, Consumer<UnitEvent> node) {
    this.setting = setting;
    this.hubs = hubs;
    this.node = event -> computer.later(computer.nanos(), () -> node.accept(event));
    this.port = new VirtualPort(computer, this);
  }

  /** Takes the effects that concern links. */
  void carryOut(UnitEffect effect) {
    switch (effect) {
      case UnitEffect.Dial(long link, HubInfo hub) -> {
        VirtualConnection conduit = VirtualConnection.dial(port, hubs.get(hub.id()));
        byLink.put(link, conduit);
        conduit.whenReached(() -> node.accept(new UnitEvent.Reached(link)));
        open.put(
            conduit,
            new Open(
                link,
                new ArrayList<>(),
                Endpoint.forUnit(tally, port.computer.random, port.micros())));
      }
      case UnitEffect.Send(long link, Message message) -> {
        VirtualConnection conduit = byLink.get(link);
        if (conduit != null && conduit.isOpen()) {
          send(conduit, message);
        } else if (conduit != null) {
          requireNonNull(open.get(conduit)).early.add(message);
        }
      }
      case UnitEffect.SendParts send ->
          send.parts().forEach(part -> carryOut(new UnitEffect.Send(send.link(), part)));
      case UnitEffect.HangUp(long link) -> {
        VirtualConnection conduit = byLink.remove(link);
        if (conduit != null) {
          open.remove(conduit);
          watches.remove(link);
          conduit.close();
        }
      }
      default -> throw new IllegalArgumentException("not for a link: " + effect);
    }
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
    requireNonNull(open.get(conduit)).early.forEach(message -> send(conduit, message));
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
    watches.put(link.link, new ProgressWatch(circuit));
    return circuit;
  }

  @Override
  public long poll(long nowMicros) {
    long dueAtMicros = Long.MAX_VALUE;
    for (Open link : open.values()) {
      dueAtMicros = Math.min(dueAtMicros, link.endpoint.poll(nowMicros));
      ProgressWatch watch = watches.get(link.link);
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
    byLink.remove(link);
    watches.remove(link);
    node.accept(new UnitEvent.Closed(link, "closed the connection"));
  }

  private static void send(VirtualConnection conduit, Message message) {
    boolean part = message instanceof AttachmentMessage.UploadPart;
    conduit.send(part ? TrafficClass.BULK : TrafficClass.CONTROL, Wire.encode(message), !part);
  }
}
