package muster.hub.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import muster.hub.datagram.Line;
import muster.proof.roster.HubInfo;
import muster.protocol.node.Event;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/**
 * The two lanes to one other hub, and the datagrams that stand in for the live one when it is far.
 *
 * <p>Both hubs dial while there is no live lane, so it is enough that one of them can, and a hub
 * that returns finds all the others at once. If both succeed, both keep the one that the lower id
 * dialled. Whoever dialled the live lane dials the bulk lane.
 */
final class PeerLink implements Connection.Owner {
  private static final int REDIAL_MILLIS = 100;

  /** Lets the lower id go first after a link breaks, which saves a handshake. */
  private static final int YIELD_MILLIS = 1_000;

  private static final int MAX_BORROWED_BYTES = 4_096;
  private static final HubMessage.Refused NOT_FOR_HUBS =
      new HubMessage.Refused(
          HubMessage.Refused.Cause.MALFORMED, "that message is not one between hubs");

  private final Links links;
  private final int self;
  private final HubInfo hub;
  private final Remote remote;
  private final boolean lowerId;
  private final PullQueue livePulls;
  private final BulkLane bulk;
  private @Nullable Connection live;
  private @Nullable Inflow inflow;
  private @Nullable Line datagrams;
  private @Nullable Dialler dialler;
  private boolean dialledLive;
  private boolean closed;

  PeerLink(Links links, int self, HubInfo hub) {
    this.links = links;
    this.self = self;
    this.hub = hub;
    this.remote = new Remote.Hub(hub.id());
    this.lowerId = self < hub.id();
    this.livePulls =
        new PullQueue(
            links,
            links.threads().liveDonors,
            links.threads()::onLoop,
            remote,
            () -> live,
            this::send);
    this.bulk = new BulkLane(links, this, remote);
    dial(Purpose.LIVE, 0);
  }

  HubInfo hub() {
    return hub;
  }

  Remote remote() {
    return remote;
  }

  boolean isUp() {
    return live != null;
  }

  void send(Frame frame) {
    if (live == null) {
      return;
    }
    if (datagrams != null && datagrams.isUseful()) {
      links.hubTraffic().messagesOut.increment();
      live.spokeElsewhere();
      datagrams.send(frame.toParcel());
      return;
    }
    live.send(frame);
    if (datagrams != null && (frame.carriesRecords() || datagrams.isNew())) {
      datagrams.probe();
    }
  }

  /** The bulk lane comes up after the live one, and until then small frames may use that. */
  void sendBulk(Frame frame) {
    if (!bulk.send(frame) && frame.size() <= MAX_BORROWED_BYTES) {
      send(frame);
    }
  }

  void serve(PeerMessage.Pull pull) {
    if (live != null && pull.lane() == Lane.LIVE) {
      livePulls.add(pull);
    } else if (live != null) {
      bulk.serve(pull);
    }
  }

  /** Takes a connection on which the hub has proved its key. */
  void connected(Connection connection, Purpose purpose, boolean dialled) {
    boolean wanted = purpose == Purpose.LIVE ? prefersNewLive(dialled) : live != null;
    if (closed || !wanted) {
      connection.adopt(this, purpose, links.hubTraffic());
      connection.close("not needed");
      return;
    }
    if (!dialled) {
      connection.ping();
    }
    if (purpose == Purpose.LIVE) {
      useLive(connection, dialled);
    } else {
      bulk.use(connection);
    }
  }

  void close(String reason) {
    closed = true;
    stopDialling();
    if (live != null) {
      live.close(reason);
    }
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    Message message = connection.decode(frame);
    if (message != null && inflow != null) {
      inflow.take(message);
    }
  }

  @Override
  public void drained(Connection connection) {
    livePulls.serveNext();
  }

  @Override
  public void ended(Connection connection, String reason, boolean refused) {
    if (!connection.equals(live)) {
      return;
    }
    live = null;
    forgetLanes();
    (refused ? links.refusals() : links.changes()).write("Lost " + hub.name() + ": " + reason);
    dial(Purpose.LIVE, lowerId && !refused ? REDIAL_MILLIS : YIELD_MILLIS);
    links.node().accept(new Event.PeerDown(hub.id()));
  }

  void deliver(Connection connection, Message message) {
    deliver(connection, message, Runnable::run);
  }

  /** Passes a message to the node, or ends the connection on the loop that runs it. */
  void deliver(Connection connection, Message message, Executor itsLoop) {
    switch (message) {
      case HubMessage.Refused refusal ->
          itsLoop.execute(() -> connection.close("it refused: " + refusal.text(), true));
      case HubMessage _, UnitMessage _ -> itsLoop.execute(() -> connection.refuse(NOT_FOR_HUBS));
      default -> links.node().accept(new Event.FromPeer(hub.id(), message));
    }
  }

  void bulkEnded() {
    if (dialledLive) {
      dial(Purpose.BULK, YIELD_MILLIS);
    }
  }

  /** A hub that dials again has lost its last connection, so only crossed calls need the rule. */
  private boolean prefersNewLive(boolean dialled) {
    return live == null || dialled == dialledLive || dialled == lowerId;
  }

  private void useLive(Connection connection, boolean dialled) {
    Connection replaced = live;
    live = connection;
    dialledLive = dialled;
    connection.adopt(this, Purpose.LIVE, links.hubTraffic());
    forgetLanes();
    inflow = new Inflow(links, this, connection);
    datagrams = openDatagrams(connection, inflow);
    if (replaced == null) {
      links.changes().write("Linked to " + hub.name());
    } else {
      replaced.close("replaced");
    }
    if (dialled) {
      dial(Purpose.BULK, 0);
    }
    links.node().accept(new Event.PeerUp(hub.id()));
  }

  private Line openDatagrams(Connection connection, Inflow listener) {
    InetAddress host = ((InetSocketAddress) connection.channel().remoteAddress()).getAddress();
    InetSocketAddress address = new InetSocketAddress(host, hub.port());
    return links
        .port()
        .open(
            self,
            hub.id(),
            address,
            connection.secrets(),
            links.hubTraffic().datagrams(),
            listener);
  }

  /** Drops all that belonged with the last live lane. */
  private void forgetLanes() {
    if (datagrams != null) {
      datagrams.close();
      datagrams = null;
    }
    stopDialling();
    bulk.close();
    livePulls.clear();
  }

  private void dial(Purpose purpose, int delayMillis) {
    stopDialling();
    if (!closed) {
      dialler =
          new Dialler(
              links, hub, purpose, delayMillis, connection -> connected(connection, purpose, true));
    }
  }

  private void stopDialling() {
    if (dialler != null) {
      dialler.stop();
      dialler = null;
    }
  }
}
