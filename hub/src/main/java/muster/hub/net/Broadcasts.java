package muster.hub.net;

import java.util.List;
import java.util.function.BooleanSupplier;
import muster.proof.codec.MalformedException;
import muster.protocol.intake.DeferredBundles;
import muster.protocol.intake.DeferredBundles.Arrival;
import muster.protocol.node.Event;
import muster.protocol.wire.PeerMessage.Bundle;

/**
 * Brings bundles, which have no circuit of their own, from the port's thread to the node's loop.
 */
final class Broadcasts implements Port.BroadcastListener {
  private final Links links;
  private final DeferredBundles deferred = new DeferredBundles();
  private volatile int self;
  private volatile BooleanSupplier readWaits = () -> false;

  Broadcasts(Links links) {
    this.links = links;
  }

  void enrolledAs(int hub) {
    self = hub;
  }

  void hurryWhile(BooleanSupplier condition) {
    readWaits = condition;
  }

  /**
   * All but a bundle of that origin is ignored: relays pass chunks on unread, so a hub could
   * otherwise spend another's share.
   */
  @Override
  public void received(int neighbour, int origin, byte[] body) {
    try {
      if (Frames.decode(body) instanceof Bundle bundle && bundle.origin() == origin) {
        links.hubTraffic().messagesIn.increment();
        Arrival arrival = new Arrival(neighbour, bundle, Compression.expandedBytes(body));
        links.port().hold(arrival.bytes());
        deferred.add(arrival, self, Port.nowMicros() / 1_000);
      }
    } catch (MalformedException _) {
      // A relay may have spoiled it, and its records will be pulled.
    }
  }

  @Override
  public long afterReading(long nowMicros) {
    List<Arrival> due = deferred.take(readWaits.getAsBoolean(), nowMicros / 1_000);
    if (!due.isEmpty()) {
      links.heads().prepare(due, checked -> deliver(checked, nowMicros));
    }
    return deferred.dueAtMicros();
  }

  private void deliver(Arrival arrival, long dueAtMicros) {
    links.port().release(arrival.bytes());
    links.port().waited(Port.nowMicros() - dueAtMicros);
    links.node().accept(new Event.FromPeer(arrival.neighbour(), arrival.bundle()));
  }
}
