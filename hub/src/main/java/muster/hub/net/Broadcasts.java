package muster.hub.net;

import java.nio.ByteBuffer;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.protocol.node.Event;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Wire;

/**
 * Brings bundles, which have no circuit of their own, from the port's thread to the node's loop.
 */
final class Broadcasts implements Port.BroadcastListener {
  private final Links links;

  Broadcasts(Links links) {
    this.links = links;
  }

  /**
   * All but a bundle of that origin is ignored: relays pass chunks on unread, so a hub could
   * otherwise spend another's share.
   */
  @Override
  public void received(int neighbour, int origin, ByteBuffer body) {
    try {
      ByteBuffer plain = Compression.expand(body);
      int bytes = plain.limit();
      if (Wire.decode(new Decoder(plain.array(), plain.arrayOffset(), bytes))
              instanceof Bundle bundle
          && bundle.origin() == origin) {
        links.hubTraffic().messagesIn.increment();
        long arrivedAtMicros = Port.nowMicros();
        Runnable deliver = () -> deliver(neighbour, bundle, bytes, arrivedAtMicros);
        links.port().hold(bytes);
        links.threads().inbox().addAfterReading(links.port(), Kind.RECORDS, deliver);
      }
    } catch (MalformedException _) {
      // A relay may have spoiled it, and its records will be pulled.
    }
  }

  private void deliver(int neighbour, Bundle bundle, int bytes, long arrivedAtMicros) {
    links.port().release(bytes);
    links.port().waited(Port.nowMicros() - arrivedAtMicros);
    links.node().accept(new Event.FromPeer(neighbour, bundle));
  }
}
