package muster.io.transfer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import muster.io.address.AddressBook;
import muster.io.address.AddressRace;
import muster.io.tls.Tls;
import muster.io.tls.TlsLink;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.view.Statement;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * What a hub tells an enrolled key. The hub itself is not trusted: the roster is checked against
 * the cluster id, and an inventory against the asker's own key.
 *
 * @param ranBefore whether the hub showed an inventory that this key has signed
 */
public record Introduction(SignedRoster roster, boolean ranBefore) {
  private static final int PING_EVERY_MILLIS = 10_000;

  /** The hub would not have this key, and said why. */
  public static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String reason) {
      super(reason);
    }
  }

  /** Throws {@link MalformedException} if the other end is no hub of that cluster. */
  public static Introduction ask(String host, int port, SigningKey key, Hash cluster)
      throws IOException {
    // No key is expected, so only the whole exchange shows that an address is the right one.
    return AddressRace.run(
        AddressBook.on(null),
        host,
        address -> askAt(new InetSocketAddress(address, port), key, cluster),
        _ -> {});
  }

  private static Introduction askAt(InetSocketAddress address, SigningKey key, Hash cluster)
      throws IOException {
    try (TlsLink link = TlsLink.dial(address, key, null, Tls.JOIN_PROTOCOL)) {
      Thread pinger = Thread.ofVirtual().name("join-ping").start(() -> keepPinging(link));
      try {
        return read(link, key, cluster);
      } finally {
        pinger.interrupt();
      }
    }
  }

  /** The hub drops a silent connection, and a thin link may take many minutes over a roster. */
  private static void keepPinging(TlsLink link) {
    try {
      while (true) {
        link.send(List.of(Wire.encode(new Message.Ping())));
        Thread.sleep(PING_EVERY_MILLIS);
      }
    } catch (IOException | InterruptedException _) {
      // The reader has finished, or is about to learn why the link has ended.
    }
  }

  private static Introduction read(TlsLink link, SigningKey key, Hash cluster) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (long bytes = 0; bytes <= SignedRoster.MAX_BYTES; ) {
      byte[] frame = link.receive();
      bytes += frame.length;
      switch (Wire.decode(frame)) {
        case Message.Ping _ -> {}
        case HubMessage.RosterUpdate(Run run) -> runs.add(run);
        case HubMessage.Refused refused -> throw new RefusedException(refused.text());
        case Greeting last -> {
          SignedRoster signed = SignedRoster.of(cluster, runs).getFirst();
          return new Introduction(signed, isOwn(last.yours(), signed.roster(), key));
        }
        default -> throw new MalformedException("it sent something other than its roster");
      }
    }
    throw new MalformedException("its roster is over 64 MiB");
  }

  private static boolean isOwn(@Nullable Statement shown, Roster roster, SigningKey key) {
    return shown != null && shown.inventory().verifies(roster.cluster(), key.verifyingKey());
  }
}
