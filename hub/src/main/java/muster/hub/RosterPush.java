package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.hub.transfer.Exporter;
import muster.io.address.AddressBook;
import muster.io.address.AddressRace;
import muster.io.tls.Tls;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.protocol.view.HubView;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Brings the roster to former hubs, for as long as the cluster lives, and to any hub that refuses a
 * link. One that returns, or has lost its disk, may know none of the present hubs, and then has
 * nobody to ask.
 */
final class RosterPush {
  private static final long CALL_EVERY_MILLIS = 5_000;
  private static final int TIMEOUT_MILLIS = 15_000;
  private static final Duration PAUSE_AFTER_CONTACT = Duration.ofMinutes(1);

  private final SigningKey key;
  private final Set<VerifyingKey> calling = ConcurrentHashMap.newKeySet();
  private long calledAtMillis;

  RosterPush(SigningKey key, long nowMillis) {
    this.key = key;
    this.calledAtMillis = nowMillis;
  }

  /** Calls one former hub, if that is due. It never blocks. */
  void follow(HubView view, long nowMillis) {
    if (nowMillis - calledAtMillis < CALL_EVERY_MILLIS) {
      return;
    }
    calledAtMillis = nowMillis;
    List<HubInfo> due =
        view.formerHubs().stream().filter(hub -> !calling.contains(hub.key())).toList();
    if (!due.isEmpty()) {
      tell(due.get(ThreadLocalRandom.current().nextInt(due.size())), view);
    }
  }

  /** Calls a hub now, unless it has lately answered. It never blocks. */
  void tell(HubInfo hub, @Nullable HubView view) {
    if (view != null && view.speaksForRoster() && calling.add(hub.key())) {
      SignedRoster roster = Exporter.signed(view.holdings(), view.roster());
      Thread.ofVirtual().name("roster-push").start(() -> call(hub, roster));
    }
  }

  private void call(HubInfo hub, SignedRoster roster) {
    try {
      Connector.Link link =
          AddressRace.run(
              AddressBook.on(null), hub.host(), at -> dial(hub, at), RosterPush::hangUp);
      offer(link, roster);
      Thread.sleep(PAUSE_AFTER_CONTACT);
    } catch (IOException | InterruptedException e) {
      Hub.LOG.log(Level.DEBUG, "No answer from " + hub.name() + ": " + e.getMessage());
    } finally {
      calling.remove(hub.key());
    }
  }

  private Connector.Link dial(HubInfo hub, InetAddress address) throws IOException {
    Socket tcp = new Socket();
    try {
      // Or else it could hold the port that a hub on this machine is about to bind.
      tcp.setReuseAddress(true);
      tcp.connect(new InetSocketAddress(address, hub.port()), TIMEOUT_MILLIS);
      tcp.setSoTimeout(TIMEOUT_MILLIS);
      return TlsConnector.secure(tcp, key, hub.key(), Tls.ROSTER_PROTOCOL);
    } catch (IOException e) {
      tcp.close();
      throw e;
    }
  }

  /** The other end answers the head with a ping only if it wants the records. */
  private static void offer(Connector.Link link, SignedRoster roster) {
    try (link) {
      send(link, roster.whole().withoutRecords());
      if (Wire.decode(link.receive()) instanceof Message.Ping) {
        for (Run run : roster.runs()) {
          send(link, run);
        }
        link.receive();
      }
    } catch (IOException | MalformedException _) {
      // It hangs up once it has the roster.
    }
  }

  private static void send(Connector.Link link, Run run) throws IOException {
    link.send(List.of(Wire.encode(new HubMessage.RosterUpdate(run))));
  }

  private static void hangUp(Connector.Link link) {
    try {
      link.close();
    } catch (IOException _) {
      // Another address was quicker.
    }
  }
}
