package muster.hub.net;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import muster.proof.crypto.Hash;
import muster.proof.roster.UnitInfo;
import muster.protocol.node.Event;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;

/** The connections of units that have proved their keys. All of it runs on the node's loop. */
final class UnitSessions {
  /** A unit may come back before its last connection is seen to be dead, and may be cloned. */
  private static final int MAX_SESSIONS_OF_A_UNIT = 4;

  private final Links links;
  private final Map<Long, UnitSocket> byId = new HashMap<>();
  private final Map<Long, CarriedSession> carried = new HashMap<>();
  private final Map<Long, ArrayDeque<UnitSocket>> byUnit = new HashMap<>();

  /** The roster's runs as bytes, for as long as some circuit still holds them. */
  private final Map<Message, WeakReference<byte[]>> rosterFrames = new WeakHashMap<>();

  private long lastId;

  UnitSessions(Links links) {
    this.links = links;
  }

  void connected(TlsConnection connection, UnitInfo unit, Hash cluster) {
    ArrayDeque<UnitSocket> ofUnit = byUnit.computeIfAbsent(unit.id(), _ -> new ArrayDeque<>(1));
    if (ofUnit.size() == MAX_SESSIONS_OF_A_UNIT) {
      // A copy of a used invitation gets this far, and must not push the real device out.
      ofUnit.stream().filter(one -> !one.isServed).findFirst().orElse(ofUnit.getFirst()).replace();
    }
    UnitSocket socket = new UnitSocket(++lastId, unit, cluster, connection, links, this::closed);
    ofUnit.add(socket);
    byId.put(socket.id, socket);
    socket.start();
    links.node().accept(new Event.UnitUp(socket.id, unit.id()));
  }

  long carry(CarriedSession session) {
    carried.put(++lastId, session);
    return lastId;
  }

  void endCarried(long id) {
    carried.remove(id);
  }

  void send(long id, Message message) {
    UnitSocket socket = byId.get(id);
    if (socket != null) {
      Message outgoing = links.hooks().outgoing(new Remote.Unit(socket.unit.id()), message);
      if (outgoing != null) {
        socket.send(outgoing, encode(outgoing));
      }
    } else if (carried.containsKey(id)) {
      carried.get(id).reply(message);
    }
  }

  private byte[] encode(Message message) {
    if (!(message instanceof HubMessage.RosterUpdate)) {
      return Wire.encode(message);
    }
    WeakReference<byte[]> shared = rosterFrames.get(message);
    byte[] frame = shared == null ? null : shared.get();
    if (frame == null) {
      frame = Wire.encode(message);
      rosterFrames.put(message, new WeakReference<>(frame));
    }
    return frame;
  }

  private void closed(UnitSocket socket) {
    byId.remove(socket.id);
    Objects.requireNonNull(byUnit.get(socket.unit.id())).remove(socket);
    links.node().accept(new Event.UnitDown(socket.id));
  }
}
