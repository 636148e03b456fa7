package muster.hub.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Executor;
import muster.proof.roster.HubInfo;
import muster.protocol.node.Event;
import muster.protocol.runner.Dialling;
import muster.protocol.runner.PullQueue;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** The connection to one other hub, and the circuit that it keys. */
final class PeerLink implements TlsConnection.Owner {

  /** All that belongs with one connection. */
  private record Open(
      TlsConnection connection,
      Purpose purpose,
      boolean dialled,
      CircuitHandle line,
      PullQueue repairs,
      PullQueue catchUps) {}

  private final Links links;
  private final Remote remote;
  private final boolean lowerId;
  private HubInfo hub;
  private @Nullable Open open;
  private @Nullable Dialler dialler;
  private boolean closed;

  PeerLink(Links links, int self, HubInfo hub) {
    this.links = links;
    this.hub = hub;
    this.remote = new Remote.Hub(hub.id());
    this.lowerId = self < hub.id();
    dial(0);
  }

  HubInfo hub() {
    return hub;
  }

  /**
   * An open connection lasts until a new one is made, since the hub may learn of its move by it.
   */
  void follow(HubInfo now) {
    boolean moved = !now.host().equals(hub.host()) || now.port() != hub.port();
    hub = now;
    if (moved) {
      stopDialling();
      dial(0);
    }
    endIfOutdated();
  }

  private void endIfOutdated() {
    if (open != null && open.purpose().isOutdatedBy(links.roster().get())) {
      open.connection().refuse(Purpose.OUTDATED);
    }
  }

  Remote remote() {
    return remote;
  }

  /** A message that the other hub's release does not know is dropped, as if it had been lost. */
  void send(Message message) {
    if (open != null && open.purpose().carries(message)) {
      byte[] body = Frames.encode(message);
      links.hubTraffic().messagesOut.increment();
      open.line().send(message.trafficClass(body.length), body, false);
    }
  }

  void serve(PeerMessage.Pull pull) {
    if (open != null) {
      (pull.lane() == Lane.LIVE ? open.repairs() : open.catchUps()).add(pull);
    }
  }

  /** Takes a connection on which the hub has proved its key. */
  void connected(TlsConnection connection, boolean dialled) {
    Purpose purpose = Objects.requireNonNull(connection.agreed());
    connection.adopt(this, purpose);
    if (closed || (open != null && !Dialling.replaces(dialled, open.dialled(), lowerId))) {
      connection.close("not needed");
      return;
    }
    if (!dialled) {
      connection.ping();
    }
    Open replaced = forget();
    InetAddress host = ((InetSocketAddress) connection.channel().remoteAddress()).getAddress();
    if (hub.isPublic()) {
      remember(host, dialled);
    }
    CircuitHandle line =
        connection.openLine(
            links.port(),
            remote,
            hub.isPublic() || dialled ? new InetSocketAddress(host, hub.port()) : null,
            new PeerReceiver(links, hub.id(), connection));
    open =
        new Open(
            connection,
            purpose,
            dialled,
            line,
            pulls(line, TrafficClass.REPAIR, links.threads().liveDonors),
            pulls(line, TrafficClass.BULK, links.threads().bulkDonors));
    if (replaced == null) {
      links.changes().write("Linked to " + hub.name());
    } else {
      replaced.connection().close("replaced");
    }
    links.node().accept(new Event.PeerUp(hub.id()));
    // The roster may have changed since the handshake.
    endIfOutdated();
  }

  private PullQueue pulls(CircuitHandle line, TrafficClass trafficClass, Executor donors) {
    return new PullQueue(new PullLine(links, remote, line, trafficClass, donors));
  }

  void close(String reason) {
    closed = true;
    stopDialling();
    if (open != null) {
      open.connection().close(reason);
    }
  }

  @Override
  public void ended(TlsConnection connection, String reason, boolean refused) {
    if (open == null || !connection.equals(open.connection())) {
      return;
    }
    forget();
    (refused ? links.refusals() : links.changes()).write("Lost " + hub.name() + ": " + reason);
    dial(Dialling.redialMillis(lowerId, refused));
    links.node().accept(new Event.PeerDown(hub.id()));
  }

  /**
   * Keeps the address for when the name service fails. Where a call came from need not be where its
   * hub answers, so that counts only if the hub's name leads there.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Neither step fails.
  private void remember(InetAddress address, boolean dialled) {
    links
        .addresses()
        .lookUp(hub.host())
        .thenAcceptAsync(
            known -> {
              if (dialled || known.contains(address)) {
                links.addresses().worked(hub.host(), address);
              }
            },
            links.threads().bulkDonors);
  }

  private @Nullable Open forget() {
    Open last = open;
    open = null;
    stopDialling();
    if (last != null) {
      last.repairs().clear();
      last.catchUps().clear();
    }
    return last;
  }

  private void dial(int delayMillis) {
    if (!closed && hub.isPublic()) {
      dialler = new Dialler(links, hub, delayMillis, connection -> connected(connection, true));
    }
  }

  private void stopDialling() {
    if (dialler != null) {
      dialler.stop();
      dialler = null;
    }
  }
}
