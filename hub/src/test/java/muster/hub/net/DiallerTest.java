package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.io.address.AddressBook;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.node.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiallerTest {
  private static final int HUBS = 10;
  private static final LinkHooks PLAIN = new LinkHooks() {};

  private final Random random = new Random(1);
  private final List<SigningKey> keys =
      Stream.generate(() -> SigningKey.generate(random)).limit(HUBS).toList();

  /** Hub 0 does not listen, so only its own dialling can make the link. */
  @Test
  void aHubIsReachedAtItsSecondAddressWhileAllOtherNamesHang() throws Exception {
    var testOver = new CompletableFuture<InetAddress[]>();
    InetAddress[] deadThenLive = {
      InetAddress.ofLiteral("127.0.0.2"), InetAddress.getLoopbackAddress()
    };
    var book =
        new AddressBook(name -> name.equals("h9.test") ? deadThenLive : testOver.join(), null);
    try (Station first = new Station(keys.getFirst(), PLAIN, book);
        Station last =
            new Station(keys.getLast(), PLAIN, new AddressBook(_ -> testOver.join(), null))) {
      Roster roster = rosterAt(last.listen(0));
      last.enrol(roster, 0);
      first.enrol(roster, IntStream.range(1, HUBS).boxed().toArray(Integer[]::new));

      assertThat(first.await(Event.PeerUp.class).hub()).isEqualTo(9);
    } finally {
      testOver.complete(new InetAddress[0]);
    }
  }

  @Test
  void aHubThatRestartsWithNoNameServiceLinksWhereItLastDid(@TempDir Path folder) throws Exception {
    InetAddress[] live = {InetAddress.getLoopbackAddress()};
    AddressBook.Resolver down =
        name -> {
          throw new UnknownHostException(name);
        };
    Disk disk = FolderDisk.at(folder);
    try (Station last = new Station(keys.getLast(), PLAIN, new AddressBook(down, null))) {
      Roster roster = rosterAt(last.listen(0));
      last.enrol(roster, 0);
      try (Station first = new Station(keys.getFirst(), PLAIN, new AddressBook(_ -> live, disk))) {
        first.enrol(roster, 9);
        while (!disk.list().contains("addresses")) {
          Thread.sleep(10);
        }
      }
      try (Station again = new Station(keys.getFirst(), PLAIN, new AddressBook(down, disk))) {
        again.enrol(roster, 9);

        assertThat(again.await(Event.PeerUp.class).hub()).isEqualTo(9);
      }
    }
  }

  private Roster rosterAt(int port) {
    List<RosterChange.NewHub> hubs =
        IntStream.range(0, HUBS)
            .mapToObj(i ->
                new RosterChange.NewHub(
                    "h" + i, "", keys.get(i).verifyingKey(), "h" + i + ".test", port))
            .toList();
    var authority = SigningKey.generate(random).verifyingKey();
    return Roster.of(
        List.of(new RosterChange.Genesis(authority, Hash.ZERO, 30_000, hubs, 0, 0).toRecord(0)));
  }
}
