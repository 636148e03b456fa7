package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import muster.client.unit.Connector.Link;
import muster.client.unit.TlsConnector;
import muster.io.tls.Tls;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.node.Event;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Packet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkTest {
  private static final Message NOTE = new PeerMessage.Resync(true);

  private final Random random = new Random(1);
  private final List<SigningKey> hubKeys =
      Stream.generate(() -> SigningKey.generate(random)).limit(3).toList();
  private final SigningKey unitKey = SigningKey.generate(random);
  private final SigningKey strangerKey = SigningKey.generate(random);
  private final List<AutoCloseable> toClose = new ArrayList<>();
  private final List<Station> stations = new ArrayList<>();
  private final List<Integer> ports = new ArrayList<>();
  private final Detour detour = new Detour();
  private RosterChange.Genesis genesis;
  private Roster roster;
  private Station h0;
  private Station h1;

  /** Hubs 0 and 1 listen. Hub 2 cannot be dialled: its roster address is hub 1's. */
  @BeforeEach
  void makeRoster() throws IOException {
    for (int hub = 0; hub < 2; hub++) {
      stations.add(station(hub));
      ports.add(stations.get(hub).listen(0));
    }
    ports.add(ports.get(1));
    h0 = stations.get(0);
    h1 = stations.get(1);
    List<RosterChange.NewHub> hubs =
        IntStream.range(0, 3)
            .mapToObj(i ->
                new RosterChange.NewHub(
                    "h" + i, "", hubKeys.get(i).verifyingKey(), "127.0.0.1", ports.get(i)))
            .toList();
    genesis =
        new RosterChange.Genesis(
            SigningKey.generate(random).verifyingKey(), Hash.ZERO, 30_000, hubs, 0, 0);
    RosterChange unit =
        new RosterChange.EnrolUnits(
            List.of(new RosterChange.NewUnit("u0", "", unitKey.verifyingKey(), List.of(0))));
    roster = Roster.of(List.of(genesis.toRecord(0), unit.toRecord(0)));
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : toClose) {
      each.close();
    }
  }

  @Test
  void hubsThatDialEachOtherAtOnceSettleOnOneLinkThatCarriesEveryClass() throws Exception {
    linkBoth();

    for (Lane lane : Lane.values()) {
      PeerMessage.Pull pull = new PeerMessage.Pull(random.nextInt(1 << 30), lane, 100, List.of());
      Event answer = new Event.FromPeer(1, new PeerMessage.Pulled(pull.id(), List.of()));
      repeatUntil(h0, answer, () -> h1.run(network -> network.serve(0, pull)));
    }
    until(() -> h0.linkedHubs.equals(Set.of(1)) && h1.linkedHubs.equals(Set.of(0)));
  }

  @Test
  void aBundleReachesTheNode() throws Exception {
    linkBoth();
    PeerMessage.Bundle bundle = new PeerMessage.Bundle(0, 1, List.of(), List.of(), List.of());

    repeatUntil(
        h1,
        new Event.FromPeer(0, bundle),
        () -> h0.run(network -> network.broadcast(List.of(1), 1, bundle)));
  }

  @Test
  void hubsUseDatagramsAndGoBackToTheConnectionWhenThoseAreBlocked() throws Exception {
    detour.open = true;
    linkBoth();
    Message records = new PeerMessage.Pulled(1, List.of());
    while (detour.fullPackets.get() < 30) {
      h0.run(network -> network.toPeer(1, records));
      h1.await(Event.FromPeer.class);
      h0.run(network -> network.toPeer(1, large(2)));
      h1.await(Event.FromPeer.class);
      Thread.sleep(50);
    }

    detour.open = false;
    Message after = large(3);
    repeatUntil(
        h1, new Event.FromPeer(0, after), () -> h0.run(network -> network.toPeer(1, after)));
  }

  @Test
  void itIsEnoughThatOneSideCanDial() throws Exception {
    Station h2 = station(2);
    h2.listen(0);
    h0.enrol(roster, 2);
    h2.enrol(roster, 0);

    assertThat(h0.await(Event.PeerUp.class).hub()).isEqualTo(2);
    h0.run(network -> network.serve(2, new PeerMessage.Pull(9, Lane.BULK, 100, List.of())));
    assertThat(h2.await(Event.FromPeer.class).message())
        .isEqualTo(new PeerMessage.Pulled(9, List.of()));
  }

  @Test
  void aHubThatReturnsIsLinkedAgain() throws Exception {
    linkBoth();
    h1.close();
    h0.await(Event.PeerDown.class);

    h1 = station(1);
    h1.listen(0);
    h1.enrol(roster, 0);

    assertLinkWorks();
  }

  @Test
  void aHubOfThePreviousReleaseIsLinkedUntilTheLevelIsOn() throws Exception {
    Roster before = Roster.of(List.of(genesis.toRecord(0, PreviousRelease.LEVEL)));
    h0.enrol(before, 2);
    SSLSocket link = connect(hubKeys.get(2), Purpose.PREVIOUS_HUB);
    assertThat(h0.await(Event.PeerUp.class).hub()).isEqualTo(2);

    h0.enrol(before.apply(new RosterChange.SetRelease(ReleaseLevel.NEWEST).toRecord(0)), 2);

    assertThat(h0.linkedHubs).isEmpty();
    assertThat(refusalOn(link).text()).contains("upgrade this node");
    assertThat(refusalOn(connect(hubKeys.get(2), Purpose.PREVIOUS_HUB)).text())
        .contains("upgrade this node");
    assertThat(h0.network.versionOf(hubKeys.get(2).verifyingKey()).needsUpgrade()).isTrue();
  }

  @Test
  void aHubThatLeavesTheRosterIsDroppedAndRefused() throws Exception {
    linkBoth();
    h0.enrol(roster);

    assertThat(h0.linkedHubs).isEmpty();
    assertThat(refusalOn(connect(hubKeys.get(1), Purpose.HUB)).cause())
        .isEqualTo(Refused.Cause.NOT_ENROLLED);
  }

  @Test
  void strangersAndBadFramesAreRefusedAndDisturbNobodyElse() throws Exception {
    linkBoth();

    for (Purpose purpose : Purpose.values()) {
      Socket socket = connect(strangerKey, purpose);
      if (purpose == Purpose.ROSTER) {
        // There a caller is judged by the head that it shows.
        Run forged = SignedRoster.sign(roster, strangerKey, 0).whole().withoutRecords();
        byte[] frame = Wire.encode(new HubMessage.RosterUpdate(forged));
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(frame.length);
        out.write(frame);
      }
      assertThat(refusalOn(socket).cause())
          .isEqualTo(
              purpose.isOutdatedBy(roster) ? Refused.Cause.MALFORMED : Refused.Cause.NOT_ENROLLED);
    }
    assertThat(refusalOn(connect(unitKey, Purpose.HUB)).text()).contains("not that of a hub");
    assertThat(refusalOfUnit(Packet.MAX_BYTES + 1, new byte[0]).text()).contains("oversized");
    assertThat(refusalOfUnit(-1, new byte[0]).text()).contains("oversized");
    assertThat(refusalOfUnit(0, new byte[0]).text()).contains("malformed");
    assertThat(refusalOfUnit(2, new byte[] {120, 1}).text()).contains("malformed");
    assertThat(refusalOfUnit(2, Wire.encode(NOTE)).text()).contains("belongs in a packet");
    try (Link link = linkOfUnit()) {
      link.send(List.of(Wire.encode(NOTE)));
      assertThat(((Refused) Wire.decode(link.receive())).text()).contains("not one from a unit");
    }
    Socket plain = dial();
    plain.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    assertThat(plain.getInputStream().readAllBytes()).hasSizeLessThan(100);

    assertLinkWorks();
    until(h0.unitSessions::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(strings = {"muster/1/live", "muster/1/unit", "muster/2/hub", "muster/2/unit"})
  void aNodeOfAnEarlierReleaseIsToldToUpgrade(String protocol) throws IOException {
    h0.enrol(roster);

    Socket old = new Tls(unitKey).secure(dial(), hubKeys.getFirst().verifyingKey(), protocol);

    assertThat(refusalOn(old).text()).contains("upgrade this node");
  }

  @Test
  void aHubWithTheWrongKeyFailsTheHandshake() {
    h0.enrol(roster);

    assertThatThrownBy(
            () -> new Tls(unitKey).secure(dial(), strangerKey.verifyingKey(), Tls.UNIT_PROTOCOL))
        .isInstanceOf(SSLHandshakeException.class)
        .hasMessageContaining("wrong key");
  }

  @Test
  void aSilentLinkIsDroppedAndOneThatCrawlsIsKept() throws Exception {
    h0.enrol(roster, 1, 2);
    Message large = new PeerMessage.Explain(Collections.nCopies(1_000, 5L));
    SSLSocket socket = connect(hubKeys.get(2), Purpose.HUB);
    byte[] frame =
        new HandMadePackets(Tls.protection(socket.getSession(), true)).with(0, Wire.encode(large));
    DataOutputStream slow = new DataOutputStream(socket.getOutputStream());
    slow.writeInt(frame.length);

    // The hub's own loop writes, so the writer cannot stall while that loop counts silence.
    ByteArrayInputStream rest = new ByteArrayInputStream(frame);
    Future<?> crawl =
        h0.every(
            100,
            () -> {
              try {
                slow.write(rest.read());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    connect(hubKeys.get(1), Purpose.HUB);
    detour.countsSilence = true;
    until(() -> h0.has(new Event.PeerDown(1)));
    detour.countsSilence = false;
    h0.run(_ -> crawl.cancel(false));
    rest.transferTo(slow);

    assertThat(h0.await(Event.FromPeer.class)).isEqualTo(new Event.FromPeer(2, large));
    assertThat(h0.linkedHubs).containsExactly(2);
  }

  @Test
  void aHubThatDoesNotReadIsDroppedInsteadOfFillingMemory() throws Exception {
    h0.enrol(roster, 2);
    connect(hubKeys.get(2), Purpose.HUB);
    h0.await(Event.PeerUp.class);
    Message large = new PeerMessage.Explain(Collections.nCopies(60_000, 5L));

    h0.run(network -> IntStream.range(0, 20).forEach(_ -> network.toPeer(2, large)));

    assertThat(h0.await(Event.PeerDown.class).hub()).isEqualTo(2);
    assertThat(h0.network.packets().messagesDropped()).isPositive();
  }

  @Test
  void aHubThatReleasesAFloodWithOnePacketIsRefused() throws Exception {
    byte[] squeezed =
        Compression.squeeze(Wire.encode(new PeerMessage.Explain(Collections.nCopies(60_000, 5L))));
    h0.enrol(roster, 2);
    SSLSocket socket = connect(hubKeys.get(2), Purpose.HUB);
    HandMadePackets packets = new HandMadePackets(Tls.protection(socket.getSession(), true));

    // All of these wait, still compressed, for their last bytes.
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    int last = squeezed.length - 1;
    for (int serial = 0; serial <= 100; serial++) {
      byte[] packet =
          serial < 100
              ? packets.withParts(serial, 1, squeezed, 0, last)
              : packets.withParts(0, 100, squeezed, last, last + 1);
      out.writeInt(packet.length);
      out.write(packet);
    }

    assertThat(refusalOn(socket).text()).contains("too many messages at once");
  }

  private static Message large(long seed) {
    return new PeerMessage.Explain(new Random(seed).longs(1_000).boxed().toList());
  }

  /** Passes datagrams, or drops them. No link ends for silence until a test says so. */
  private static final class Detour implements LinkHooks {
    final AtomicInteger fullPackets = new AtomicInteger();
    volatile boolean open;
    volatile boolean countsSilence;

    /** A test's own end of a link sends no pings, and may be held up for any time. */
    @Override
    public void opened(Channel channel, Consumer<Boolean> holdReads) {
      Future<?> stirring =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(
                  () -> {
                    if (!countsSilence && channel.isActive()) {
                      channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
                    }
                  },
                  1,
                  1,
                  TimeUnit.SECONDS);
      var _ = channel.closeFuture().addListener(_ -> stirring.cancel(false));
    }

    @Override
    public void leaving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
      if (open) {
        fullPackets.addAndGet(packet.limit() > 1_400 ? 1 : 0);
        pass.accept(packet);
      }
    }
  }

  private Station station(int hub) throws IOException {
    Station station = new Station(hubKeys.get(hub), detour);
    toClose.add(station);
    return station;
  }

  private void linkBoth() throws InterruptedException {
    h0.enrol(roster, 1);
    h1.enrol(roster, 0);
    assertLinkWorks();
  }

  @Test
  void aUnitsMessagesArriveInOrderBetweenItsComingAndGoing() throws Exception {
    h0.enrol(roster);
    Link socket = new ReadLink(linkOfUnit());
    socket.send(
        IntStream.range(0, Wire.MAX_HUBS)
            .mapToObj(hub -> Wire.encode(new UnitMessage.Doubt(hub)))
            .toList());

    long session = h0.await(Event.UnitUp.class).session();
    for (int hub = 0; hub < Wire.MAX_HUBS; hub++) {
      assertThat(h0.await(Event.class))
          .isEqualTo(new Event.FromUnit(session, new UnitMessage.Doubt(hub)));
    }
    socket.close();
    assertThat(h0.await(Event.class)).isEqualTo(new Event.UnitDown(session));
  }

  private void assertLinkWorks() throws InterruptedException {
    Message fresh = new PeerMessage.Explain(List.of(random.nextLong()));
    repeatUntil(
        h0, new Event.FromPeer(1, fresh), () -> h1.run(network -> network.toPeer(0, fresh)));
    repeatUntil(
        h1, new Event.FromPeer(0, fresh), () -> h0.run(network -> network.toPeer(1, fresh)));
  }

  /** A message is lost while there is no link, and when crossed calls are being settled. */
  private static void repeatUntil(Station receiver, Event expected, Runnable send)
      throws InterruptedException {
    while (!receiver.has(expected)) {
      send.run();
      Thread.sleep(20);
    }
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  private Socket dial() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.getFirst());
    toClose.add(socket);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private SSLSocket connect(SigningKey key, Purpose purpose) throws IOException {
    return new Tls(key).secure(dial(), hubKeys.getFirst().verifyingKey(), purpose.protocol);
  }

  private Link linkOfUnit() throws IOException {
    return TlsConnector.secure(dial(), unitKey, hubKeys.getFirst().verifyingKey());
  }

  private Refused refusalOfUnit(int length, byte[] body) throws IOException {
    Socket socket = connect(unitKey, Purpose.UNIT);
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(length);
    out.write(body);
    Refused refusal = refusalOn(socket);
    assertThat(refusal.cause()).isEqualTo(Refused.Cause.MALFORMED);
    return refusal;
  }

  private static Refused refusalOn(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    Message message;
    do {
      byte[] frame = in.readNBytes(in.readInt());
      message = Packet.isPacket(frame) ? new Message.Ping() : Wire.decode(frame);
    } while (message instanceof Message.Ping);
    assertThat(in.read()).as("the end of the connection").isEqualTo(-1);
    return (Refused) message;
  }
}
