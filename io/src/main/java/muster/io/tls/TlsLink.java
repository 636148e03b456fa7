package muster.io.tls;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Frames to and from a hub, over a blocking socket. One thread may send while another receives. */
public final class TlsLink implements Closeable {
  private static final int TIMEOUT_MILLIS = 15_000;

  private final Socket tcp;
  private final SSLSession session;
  private final DataInputStream in;
  private final OutputStream out;

  /** Shakes hands on a connected socket. See {@link Tls#secure}. */
  public TlsLink(Socket tcp, SigningKey key, @Nullable VerifyingKey expected, String protocol)
      throws IOException {
    SSLSocket secure = new Tls(key).secure(tcp, expected, protocol);
    this.tcp = tcp;
    this.session = secure.getSession();
    this.in = new DataInputStream(new BufferedInputStream(secure.getInputStream()));
    this.out = secure.getOutputStream();
  }

  /** Connects for one short exchange, which fails if the hub falls silent. */
  public static TlsLink dial(
      InetSocketAddress address, SigningKey key, @Nullable VerifyingKey expected, String protocol)
      throws IOException {
    Socket tcp = new Socket();
    try {
      // Or else it could hold the port that a hub on this machine is about to bind.
      tcp.setReuseAddress(true);
      tcp.connect(address, TIMEOUT_MILLIS);
      tcp.setSoTimeout(TIMEOUT_MILLIS);
      return new TlsLink(tcp, key, expected, protocol);
    } catch (IOException | RuntimeException e) {
      tcp.close();
      throw e;
    }
  }

  public SSLSession session() {
    return session;
  }

  public void send(List<byte[]> frames) throws IOException {
    ByteBuffer all = ByteBuffer.allocate(frames.stream().mapToInt(frame -> 4 + frame.length).sum());
    frames.forEach(frame -> all.putInt(frame.length).put(frame));
    out.write(all.array());
  }

  /** The next frame. It throws once the link has ended. */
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

  /** Closes the socket under TLS, because a TLS goodbye can block on a hub that is not reading. */
  @Override
  public void close() throws IOException {
    tcp.close();
  }
}
