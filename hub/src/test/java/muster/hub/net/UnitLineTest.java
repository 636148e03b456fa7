package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.unit.TlsConnector;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.node.Event;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A real unit's link to a hub's network, whose datagrams are often lost. */
class UnitLineTest implements LinkHooks {
  private static final int LOSE_ONE_IN = 23;

  private final Random random = new Random(1);
  private final SigningKey unitKey = SigningKey.generate(random);
  private final AtomicInteger packetsIn = new AtomicInteger();
  private final AtomicInteger packetsOut = new AtomicInteger();
  private final AtomicInteger fullPacketsOut = new AtomicInteger();

  private final AtomicInteger smallPacketsIn = new AtomicInteger();
  private volatile boolean blocked;
  private volatile int mostBytes = 1_472;
  private Station hub;
  private Roster roster;
  private ReadLink link;
  private long session;
  private int exchanges;

  @BeforeEach
  void startHub() throws IOException {
    SigningKey hubKey = SigningKey.generate(random);
    hub = new Station(hubKey, this);
    RosterChange genesis =
        new RosterChange.Genesis(
            SigningKey.generate(random).verifyingKey(),
            Hash.ZERO,
            30_000,
            List.of(
                new RosterChange.NewHub(
                    "h0", "", hubKey.verifyingKey(), "127.0.0.1", hub.listen(0))),
            0,
            0);
    RosterChange unit =
        new RosterChange.EnrolUnits(
            List.of(new RosterChange.NewUnit("u0", "", unitKey.verifyingKey(), List.of(0))));
    roster = Roster.of(List.of(genesis.toRecord(0), unit.toRecord(0)));
    hub.enrol(roster);
  }

  @AfterEach
  void closeAll() throws Exception {

    link.close();
    hub.close();
  }

  @Test
  void bothDirectionsMoveToDatagramsWithNothingLostOrOutOfOrder() throws Exception {
    connect();
    exchangeUntilBothHaveMoved();

    link.close();
    assertThat(hub.await(Event.class)).isEqualTo(new Event.UnitDown(session));
    assertThatThrownBy(this::receive).isInstanceOf(IOException.class);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aHubOnEveryAddressAnswersFromTheOneThatTheUnitUsed() throws Exception {
    var everywhere =
        (InetSocketAddress) hub.network.listen(new InetSocketAddress(0)).localAddress();
    HubInfo second =
        new HubInfo(0, "h0", "", roster.hub(0).key(), "127.0.0.2", everywhere.getPort());
    link =
        new ReadLink(
            new TlsConnector().connect(second, InetAddress.ofLiteral(second.host()), unitKey));
    session = hub.await(Event.UnitUp.class).session();

    exchangeUntilBothHaveMoved();

    assertThat(hub.unitSessions).containsExactly(session);
  }

  @Test
  void withDatagramsBlockedTheLinkStaysOnTls() throws Exception {
    blocked = true;
    connect();
    while (packetsIn.get() < 2) {
      exchange();
    }
    assertThat(packetsOut).hasValue(0);
  }

  @Test
  void aPathThatStartsToDropLargeDatagramsGoesOnWithSmallerOnes() throws Exception {
    connect();
    exchangeUntilBothHaveMoved();

    mostBytes = 1_280;
    // These go in equal parts, which may all fit the narrow path.
    for (int round = 0; round < 10; round++) {
      exchange();
    }
    for (int before = smallPacketsIn.get(); smallPacketsIn.get() < before + 40; ) {
      exchange(100_000);
    }

    assertThat(hub.unitSessions).containsExactly(session);
  }

  @Test
  void aRefusalStillArrivesAfterTheMove() throws Exception {
    connect();
    exchangeUntilBothHaveMoved();
    Message refusal = new HubMessage.Refused(HubMessage.Refused.Cause.BUSY, "use another hub");

    hub.run(network -> network.toUnit(session, refusal));

    assertThat(receive()).isEqualTo(refusal);
    assertThatThrownBy(this::receive).isInstanceOf(IOException.class);
  }

  @Test
  void aRosterLargerThanACircuitQueuesArrivesWholeAndFirst() throws Exception {
    connect();
    List<Message> messages = new ArrayList<>();
    for (int position = 0; position < 12; position++) {
      messages.add(new HubMessage.RosterUpdate(append(position, 1_000_000).run()));
    }
    messages.add(new HubMessage.Fill(0, 1));

    hub.run(network -> messages.forEach(message -> network.toUnit(session, message)));

    assertThat(receive()).isEqualTo(messages.getFirst());
    assertThat(link.reportsOfProgress)
        .as("progress before the first whole message")
        .hasPositiveValue();
    for (Message message : messages.subList(1, messages.size())) {
      assertThat(receive()).isEqualTo(message);
    }
  }

  @Override
  public void arriving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    if (packetsIn.incrementAndGet() % LOSE_ONE_IN != 0
        && !blocked
        && packet.remaining() <= mostBytes) {
      smallPacketsIn.addAndGet(packet.remaining() > 1_200 && packet.remaining() < 1_280 ? 1 : 0);
      pass.accept(packet);
    }
  }

  @Override
  public void leaving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    if (packetsOut.incrementAndGet() % LOSE_ONE_IN != 0 && packet.remaining() <= mostBytes) {
      fullPacketsOut.addAndGet(packet.remaining() > 1_400 ? 1 : 0);
      pass.accept(packet);
    }
  }

  private void connect() throws Exception {
    link =
        new ReadLink(
            new TlsConnector().connect(roster.hub(0), InetAddress.getLoopbackAddress(), unitKey));
    session = hub.await(Event.UnitUp.class).session();
  }

  /** The hub probes only once the unit has moved, and probes alone never make this many packets. */
  private void exchangeUntilBothHaveMoved() throws Exception {
    while (fullPacketsOut.get() < 40) {
      exchange();
    }
  }

  private void exchange() throws Exception {
    exchange(3_000);
  }

  /** Several messages each way, so that some are under way whenever a direction moves. */
  private void exchange(int bytes) throws Exception {
    List<Append> messages = Stream.generate(() -> append(exchanges++, bytes)).limit(4).toList();
    for (Message message : messages) {
      link.send(List.of(Wire.encode(message)));
      hub.run(network -> network.toUnit(session, message));
    }
    for (Message message : messages) {
      assertThat(hub.await(Event.class)).isEqualTo(new Event.FromUnit(session, message));
    }
    assertThat(List.of(receive(), receive(), receive(), receive())).isEqualTo(messages);
    Thread.sleep(5);
  }

  private Message receive() throws IOException {
    Message message = Wire.decode(link.receive());
    return message instanceof Message.Ping ? receive() : message;
  }

  private Append append(int position, int bytes) {
    FieldRecord record =
        FieldRecord.of("k", "k", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[bytes]);
    Entry entry = new Entry(roster.unitNamed("u0").id(), position + 1, Hash.ZERO);
    Head head = Head.sign(roster.cluster(), unitKey, entry, 0);
    return new Append(new Run(position, null, List.of(record), Seal.of(head)), true);
  }
}
