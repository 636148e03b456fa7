package muster.lab.timed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.client.datagram.Parcel;
import muster.proof.roster.HubInfo;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;

/** A unit's connections, in place of the sockets of {@code client.unit}. */
final class UnitLinks implements Endpoint.Owner {
  private record Open(long link, List<Message> early) {}

  private final Setting setting;
  private final List<Computer> hubs;
  private final Consumer<UnitEvent> node;
  private final Endpoint endpoint;
  private final Map<Long, Conduit> byLink = new HashMap<>();
  private final Map<Conduit, Open> open = new HashMap<>();

  UnitLinks(Computer computer, Setting setting, List<Computer> hubs, Consumer<UnitEvent> node) {
    this.setting = setting;
    this.hubs = hubs;
    this.node = event -> computer.later(computer.nanos(), () -> node.accept(event));
    this.endpoint = new Endpoint(computer, this);
  }

  /** Takes the effects that concern links. */
  void carryOut(UnitEffect effect) {
    switch (effect) {
      case UnitEffect.Dial(long link, HubInfo hub) -> {
        Conduit conduit = Conduit.dial(endpoint, hubs.get(hub.id()));
        byLink.put(link, conduit);
        open.put(conduit, new Open(link, new ArrayList<>()));
      }
      case UnitEffect.Send(long link, Message message) -> {
        Conduit conduit = byLink.get(link);
        if (conduit != null && conduit.isOpen()) {
          send(conduit, message);
        } else if (conduit != null) {
          requireNonNull(open.get(conduit)).early.add(message);
        }
      }
      case UnitEffect.HangUp(long link) -> {
        Conduit conduit = byLink.remove(link);
        if (conduit != null) {
          open.remove(conduit);
          conduit.close();
        }
      }
      default -> throw new IllegalArgumentException("not for a link: " + effect);
    }
  }

  void close() {
    endpoint.close();
  }

  @Override
  public boolean admits(Conduit conduit) {
    return conduit.dialled;
  }

  @Override
  public void opened(Conduit conduit) {
    requireNonNull(open.get(conduit)).early.forEach(message -> send(conduit, message));
  }

  @Override
  public void received(Conduit conduit, byte[] frame) {
    long link = requireNonNull(open.get(conduit)).link;
    node.accept(new UnitEvent.Received(link, setting.messages().decode(frame)));
  }

  @Override
  public void closed(Conduit conduit) {
    long link = requireNonNull(open.remove(conduit)).link;
    byLink.remove(link);
    node.accept(new UnitEvent.Closed(link, "closed the connection"));
  }

  private static void send(Conduit conduit, Message message) {
    if (!(message instanceof Message.Ping)) {
      byte[] frame = Wire.encode(message);
      conduit.send(frame, new Parcel(frame, true, true), false, Lane.LIVE);
    }
  }
}
