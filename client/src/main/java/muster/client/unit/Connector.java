package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.transport.circuit.ProgressWatch;

/** How a unit reaches a hub. The unit connects on a virtual thread. */
public interface Connector {
  /**
   * Connects to one of a hub's addresses, and fails unless the other end proves the hub's key. An
   * interrupt ends the wait.
   */
  Link connect(HubInfo hub, InetAddress address, SigningKey key) throws IOException;

  /** The same, and runs {@code reached} once the address has answered, before the handshake. */
  default Link connect(HubInfo hub, InetAddress address, SigningKey key, Runnable reached)
      throws IOException {
    return connect(hub, address, key);
  }

  /** An ordered stream of frames each way. One thread must keep receiving, while others send. */
  interface Link extends Closeable {
    /** It never blocks, and may end a link that has no room. */
    void send(List<byte[]> frames) throws IOException;

    /** Whether it can take another frame. If not, there will be progress before it can. */
    default boolean hasRoom() {
      return true;
    }

    /** The next frame. It throws once the link has ended. */
    byte[] receive() throws IOException;

    /** Whether the hub says that it runs a release with which this one has no links. */
    default boolean isOutdated() throws IOException {
      return false;
    }

    /** Has {@link #receive}, while it waits, tell of bytes that move. Call it before the first. */
    default void onProgress(Consumer<ProgressWatch.Totals> listener) {}
  }
}
