package muster.hub.net;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.roster.UnitInfo;
import muster.protocol.node.Event;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;

/**
 * The node's side of the connections of units that have proved their keys. All of it runs on the
 * node's loop, and each {@link UnitSocket} on the units' loop.
 */
final class UnitSessions implements UnitSocket.Listener {
  /** A unit may come back before its last connection is seen to be dead, and may be cloned. */
  private static final int MAX_SESSIONS_OF_A_UNIT = 4;

  private final Links links;
  private final Map<Long, UnitSocket> byId = new HashMap<>();
  private final Map<Long, ArrayDeque<UnitSocket>> byUnit = new HashMap<>();
  private final LineNumbers numbers = new LineNumbers();
  private List<Runnable> orders = new ArrayList<>();
  private long lastId;

  UnitSessions(Links links) {
    this.links = links;
  }

  void connected(Connection connection, UnitInfo unit, Hash cluster) {
    new UnitSocket(++lastId, unit, cluster, connection, links, numbers, this).start();
  }

  void send(long id, Message message) {
    UnitSocket socket = byId.get(id);
    if (socket != null) {
      Message outgoing = links.hooks().outgoing(new Remote.Unit(socket.unit.id()), message);
      if (outgoing != null) {
        order(() -> socket.send(outgoing));
      }
    }
  }

  void throttle(long id, boolean paused) {
    UnitSocket socket = byId.get(id);
    if (socket != null) {
      order(() -> socket.throttle(paused));
    }
  }

  @Override
  public void opened(UnitSocket socket) {
    ArrayDeque<UnitSocket> ofUnit =
        byUnit.computeIfAbsent(socket.unit.id(), _ -> new ArrayDeque<>(1));
    if (ofUnit.size() == MAX_SESSIONS_OF_A_UNIT) {
      order(ofUnit.removeFirst()::replace);
    }
    ofUnit.add(socket);
    byId.put(socket.id, socket);
    links.node().accept(new Event.UnitUp(socket.id, socket.unit.id()));
  }

  @Override
  public void received(UnitSocket socket, UnitMessage message) {
    links.node().accept(new Event.FromUnit(socket.id, message));
  }

  @Override
  public void closed(UnitSocket socket) {
    if (byId.remove(socket.id) != null) {
      Objects.requireNonNull(byUnit.get(socket.unit.id())).remove(socket);
      links.node().accept(new Event.UnitDown(socket.id));
    }
  }

  /** All that a batch of events has to say goes over together, and wakes the other loop once. */
  private void order(Runnable order) {
    orders.add(order);
    if (orders.size() == 1) {
      links.threads().onLoop(this::handOver);
    }
  }

  private void handOver() {
    List<Runnable> batch = orders;
    orders = new ArrayList<>();
    links.threads().onUnitLoop(() -> batch.forEach(Runnable::run));
  }
}
