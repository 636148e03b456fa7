package muster.client.unit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import muster.io.tls.Tls;
import muster.io.tls.TlsLink;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;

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
      return secure(tcp, key, hub.key());
    } catch (IOException e) {
      tcp.close();
      throw e;
    }
  }

  /** Makes a unit's link of a connected socket. */
  public static Link secure(Socket tcp, SigningKey key, VerifyingKey hubKey) throws IOException {
    // After a plain close, or a kill, the system would go on sending for minutes. By then the unit
    // may have replaced those records with encrypted ones.
    tcp.setSoLinger(true, 0);
    TlsLink tls = new TlsLink(tcp, key, hubKey, Tls.UNIT_PROTOCOL);
    return CircuitLink.over(tls, tcp.getRemoteSocketAddress(), Tls.protection(tls.session(), true));
  }
}
