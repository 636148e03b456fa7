package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;

/** How a unit reaches a hub. Every call may block; the unit makes them on virtual threads. */
public interface Connector {
  /**
   * Connects to one of a hub's addresses, and fails unless the other end proves the hub's key. An
   * interrupt ends the wait.
   */
  Link connect(HubInfo hub, InetAddress address, SigningKey key) throws IOException;

  /** An ordered stream of frames each way. One thread sends while another receives. */
  interface Link extends Closeable {
    void send(List<byte[]> frames) throws IOException;

    /** The next frame. It throws once the link has ended. */
    byte[] receive() throws IOException;
  }
}
