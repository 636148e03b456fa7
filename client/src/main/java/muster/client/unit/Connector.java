package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.transport.circuit.ProgressWatch;

/** How a unit reaches a hub. Every call may block; the unit makes them on virtual threads. */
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

  /** An ordered stream of frames each way. One thread sends while another receives. */
  interface Link extends Closeable {
    void send(List<byte[]> frames) throws IOException;

    /** The next frame. It throws once the link has ended. */
    byte[] receive() throws IOException;

    /** Whether the hub says that it runs a release with which this one has no links. */
    default boolean isOutdated() throws IOException {
      return false;
    }

    /** Whether the hub says that it runs the release before this one. */
    default boolean isOfPreviousRelease() throws IOException {
      return false;
    }

    /** Has {@link #receive}, while it waits, tell of bytes that move. Call it before the first. */
    default void onProgress(Consumer<ProgressWatch.Totals> listener) {}
  }
}
