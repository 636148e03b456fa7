package muster.hub.net;

import muster.proof.codec.MalformedException;
import muster.protocol.node.Event;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.UnitMessage;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.TrafficClass;

/** Brings what a circuit to a hub carries from the port's thread to the node's loop. */
final class PeerReceiver implements Circuit.Listener {
  private final Links links;
  private final int hub;
  private final TlsConnection connection;

  PeerReceiver(Links links, int hub, TlsConnection connection) {
    this.links = links;
    this.hub = hub;
    this.connection = connection;
  }

  @Override
  public void received(TrafficClass trafficClass, byte[] body) {
    MalformedException.require(!links.port().isFlooded(), "too many messages at once");
    int bytes = Compression.expandedBytes(body);
    if (trafficClass == TrafficClass.BULK) {
      links.port().hold(bytes);
      links.threads().decoders.execute(() -> decodeBulk(body, bytes));
      return;
    }
    Message message = Frames.decode(body);
    links.port().hold(bytes);
    LoopInbox inbox = links.threads().inbox();
    Runnable deliver = () -> deliver(message, bytes);
    if (!(message instanceof Pulled pulled
        && links.heads().prepare(pulled, () -> inbox.add(Kind.RECORDS, deliver)))) {
      inbox.addAfterReading(links.port(), Kind.ofPeers(message), deliver);
    }
  }

  @Override
  public void broken(String reason) {
    links.threads().onLoop(() -> connection.refuseMalformed(reason));
  }

  private void decodeBulk(byte[] body, int bytes) {
    try {
      Message message = Frames.decode(body);
      if (message instanceof Pulled pulled) {
        links.heads().prepareNow(pulled.runs());
      }
      links.threads().inbox().add(Kind.RECORDS, () -> deliver(message, bytes));
    } catch (MalformedException e) {
      links.port().release(bytes);
      broken(TlsConnection.describe(e));
    }
  }

  private void deliver(Message message, int bytes) {
    links.port().release(bytes);
    links.hubTraffic().messagesIn.increment();
    if (message instanceof HubMessage || message instanceof UnitMessage) {
      connection.refuseMalformed("that message is not one between hubs");
    } else if (connection.isOpen()) {
      // It belongs to its connection, and would mislead on the next.
      links.node().accept(new Event.FromPeer(hub, message));
    }
  }
}
