package muster.hub.net;

import java.util.List;
import muster.hub.datagram.Line;
import muster.protocol.node.Event;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Pulled;

/** Brings what one connection's live lane and datagrams carry to the loop, from any thread. */
final class Inflow implements Line.Listener {
  private final Links links;
  private final PeerLink link;
  private final Connection connection;

  Inflow(Links links, PeerLink link, Connection connection) {
    this.links = links;
    this.link = link;
    this.connection = connection;
  }

  @Override
  public void received(byte[] body) {
    Message message = Frame.decode(body);
    int bytes = Compression.expandedBytes(body);
    links.hubTraffic().messagesIn.increment();
    links.port().hold(bytes);
    Runnable taken =
        () -> {
          links.port().release(bytes);
          connection.heardElsewhere();
        };
    links.port().afterReading(() -> take(message, taken));
  }

  @Override
  public void broken(String reason) {
    onLoop(() -> connection.close(reason));
  }

  void take(Message message) {
    take(message, () -> {});
  }

  private void take(Message message, Runnable taken) {
    Message staying = message instanceof Bundle bundle ? relayed(bundle) : message;
    Runnable deliver = () -> deliver(staying, taken);
    boolean checking =
        switch (staying) {
          case Bundle bundle -> links.heads().prepare(bundle, joined -> deliver(joined, taken));
          case Pulled pulled -> links.heads().prepare(pulled, deliver);
          default -> false;
        };
    if (!checking) {
      onLoop(deliver);
    }
  }

  /** Passes a bundle on before it is checked, since other hubs are waiting for it. */
  private Bundle relayed(Bundle bundle) {
    if (!bundle.forwardTo().isEmpty()) {
      links.threads().onLoopFirst(() -> links.node().accept(new Event.ToRelay(bundle)));
    }
    return bundle.forwardedTo(List.of());
  }

  private void deliver(Message message, Runnable taken) {
    taken.run();
    // Anything but records belongs to its connection, and would mislead on the next.
    if (connection.isOpen() || message.carriesRecords()) {
      link.deliver(connection, message);
    }
  }

  private void onLoop(Runnable task) {
    if (links.threads().loop().inEventLoop()) {
      task.run();
    } else {
      links.threads().onLoop(task);
    }
  }
}
