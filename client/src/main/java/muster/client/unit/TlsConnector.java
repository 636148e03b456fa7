package muster.client.unit;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLSocket;
import muster.client.unit.Connector.Link;
import muster.io.tls.Tls;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Reaches a hub over TLS 1.3, in which both ends prove their keys, and opens a circuit with it. */
public final class TlsConnector implements Connector {
  @Override
  public Link connect(HubInfo hub, InetAddress address, SigningKey key) throws IOException {
    return connect(hub, address, key, () -> {});
  }

  @Override
  public Link connect(HubInfo hub, InetAddress address, SigningKey key, Runnable reached)
      throws IOException {
    Socket tcp = new Socket();
    try {
      tcp.setTcpNoDelay(true);
      tcp.connect(new InetSocketAddress(address, hub.port()));
      reached.run();
      return secure(tcp, key, hub.key(), Tls.UNIT_PROTOCOL);
    } catch (IOException e) {
      tcp.close();
      throw e;
    }
  }

  /**
   * Makes a link of a connected socket: a circuit for a unit, and otherwise plain frames. See
   * {@link Tls#secure}.
   */
  public static Link secure(
      Socket tcp, SigningKey key, @Nullable VerifyingKey expected, String protocol)
      throws IOException {
    SSLSocket secure = new Tls(key).secure(tcp, expected, protocol);
    Link framed =
        new TlsLink(
            tcp,
            new DataInputStream(new BufferedInputStream(secure.getInputStream())),
            secure.getOutputStream());
    return protocol.equals(Tls.UNIT_PROTOCOL)
        ? CircuitLink.over(
            framed, tcp.getRemoteSocketAddress(), Tls.protection(secure.getSession(), true))
        : framed;
  }

  private record TlsLink(Socket tcp, DataInputStream in, OutputStream out) implements Link {
    @Override
    public void send(List<byte[]> frames) throws IOException {
      ByteBuffer all =
          ByteBuffer.allocate(frames.stream().mapToInt(frame -> 4 + frame.length).sum());
      frames.forEach(frame -> all.putInt(frame.length).put(frame));
      out.write(all.array());
    }

    @Override
    public byte[] receive() throws IOException {
      int length = in.readInt();
      if (length <= 0 || length > Wire.MAX_FRAME_BYTES) {
        throw new IOException("a frame of " + length + " bytes is outside the limits");
      }
      byte[] frame = in.readNBytes(length);
      if (frame.length < length) {
        throw new EOFException();
      }
      return frame;
    }

    /**
     * Closes the socket under TLS, because a TLS goodbye can block on a hub that is not reading.
     */
    @Override
    public void close() throws IOException {
      tcp.close();
    }
  }
}
