package muster.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.view.HubView;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** A simulated hub's connections to hubs and units, and a check of what it says on them. */
final class SimLinks {
  private final SimHub hub;
  private final SimWorld world;
  private final Map<Integer, SimConnection> peers = new TreeMap<>();
  private final Map<Long, SimConnection> sessions = new HashMap<>();
  private ListingCheck listingCheck;
  private HubLoad load = LinkState.UNMEASURED.own();
  private Effect.@Nullable Enrolled enrolled;

  SimLinks(SimHub hub, SimWorld world) {
    this.hub = hub;
    this.world = world;
    this.listingCheck = new ListingCheck(hub.id, world::isValid);
  }

  void poweredOn() {
    listingCheck = new ListingCheck(hub.id, world::isValid);
  }

  void poweredOff() {
    enrolled = null;
    peers.clear();
    sessions.clear();
  }

  void published(HubView view) {
    listingCheck.published(view);
  }

  void advise(Mesh.Advice advice) {
    load = new HubLoad(advice.feeding(), load.roomBytesPerSecond(), 0, 0, advice.lagMillis());
  }

  void linkWith(SimHub other) {
    SimConnection old = peers.get(other.id);
    if (!admits(other) || !other.links.admits(hub)) {
      if (old != null && old.touches(other)) {
        old.reset();
      }
      dialInVain(other);
      other.links.dialInVain(hub);
    } else if ((old == null || !other.links.peers.containsKey(hub.id))
        && world.network.canConnect(hub, other)) {
      dropPeer(other.id);
      other.links.dropPeer(hub.id);
      SimConnection connection =
          world.network.connect(peerEnd(other.id), other.links.peerEnd(hub.id));
      peers.put(other.id, connection);
      other.links.peers.put(hub.id, connection);
      hub.handle(new Event.PeerUp(other.id));
      other.handle(new Event.PeerUp(hub.id));
      hub.shares.run(node -> node.linkChanged(other.id));
      other.shares.run(node -> node.linkChanged(hub.id));
    }
  }

  boolean reaches(int peer) {
    return peers.containsKey(peer);
  }

  private void dialInVain(SimHub refuser) {
    if (enrolled != null && admits(refuser) && world.network.canConnect(hub, refuser)) {
      hub.refusedBy(enrolled.roster().hubs().get(refuser.id));
    }
  }

  /** The one by which it admits others; null while the hub is starting. */
  @Nullable Roster roster() {
    return enrolled == null ? null : enrolled.roster();
  }

  /** Takes a unit's connection, if its key is on this hub's roster. */
  @Nullable SimConnection accept(long unit, SimConnection.End theirs) {
    if (enrolled == null || enrolled.roster().unit(unit) == null) {
      return null;
    }
    long session = world.nextNumber();
    SimConnection.End ours =
        new SimConnection.End(
            hub,
            message -> hub.handle(new Event.FromUnit(session, message)),
            () -> endSession(session));
    SimConnection connection = world.network.connect(ours, theirs);
    sessions.put(session, connection);
    listingCheck.opened(session, unit);
    hub.handle(new Event.UnitUp(session, unit));
    return connection;
  }

  /** Stands for the transport, which is not run here: hubs hear each other's advice at once. */
  LinkState linkState() {
    Map<Integer, HubLoad> loads = new HashMap<>();
    peers.keySet().forEach(peer -> loads.put(peer, loadOf(peer)));
    return new LinkState(LinkState.UNMEASURED.uplinkBytesPerSecond(), load, loads);
  }

  private HubLoad loadOf(int peer) {
    return ((SimHub) Objects.requireNonNull(peers.get(peer)).otherEnd(hub)).links.load;
  }

  void toPeers(List<Integer> hubs, Lane lane, Message message) {
    listingCheck.toPeer(message);
    Message told = hub.liar.outgoing(message);
    if (told != null) {
      world.rarePaths.reach(told.getClass());
      byte[] frame = Wire.encode(told);
      for (int peer : hubs) {
        SimConnection connection = peers.get(peer);
        if (connection != null) {
          world.network.sendBetweenHubs(connection, hub, lane, frame);
        }
      }
    }
  }

  void toUnit(long session, Message message) {
    listingCheck.toUnit(session, message);
    SimConnection connection = sessions.get(session);
    Message told = hub.liar.outgoing(message);
    if (connection != null && told != null) {
      world.rarePaths.reach(told.getClass());
      connection.send(hub, Lane.LIVE, Wire.encode(told));
      if (told instanceof HubMessage.Refused) {
        connection.close(hub);
        hub.later(0, () -> endSession(session));
      }
    }
  }

  private void endSession(long session) {
    if (sessions.remove(session) != null) {
      hub.handle(new Event.UnitDown(session));
    }
  }

  private boolean admits(SimHub other) {
    return enrolled != null
        && enrolled.peers().contains(other.id)
        && other.is(enrolled.roster().hubs().get(other.id));
  }

  /** A link ends at once when its id passes to another key. */
  void enrol(Effect.Enrolled next) {
    Effect.Enrolled last = enrolled;
    enrolled = next;
    for (int peer : peers.keySet()) {
      HubInfo was = last == null ? null : last.roster().hub(peer);
      HubInfo now = next.roster().hub(peer);
      if (was != null && (now == null || !now.key().equals(was.key()))) {
        hub.later(0, () -> dropPeer(peer));
      }
    }
  }

  private SimConnection.End peerEnd(int peer) {
    return new SimConnection.End(hub, message -> fromPeer(peer, message), () -> dropPeer(peer));
  }

  void fromPeer(int peer, Message message) {
    if (message instanceof AttachmentMessage ofShares && world.attachments.isOn()) {
      hub.shares.run(node -> node.fromHub(peer, ofShares));
      return;
    }
    listingCheck.fromPeer(message);
    hub.handle(new Event.FromPeer(peer, message));
  }

  private void dropPeer(int peer) {
    SimConnection connection = peers.remove(peer);
    if (connection != null) {
      connection.reset();
      hub.handle(new Event.PeerDown(peer));
    }
  }
}
