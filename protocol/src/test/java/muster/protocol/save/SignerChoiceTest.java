package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.claim.Receipt;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Quorum;
import muster.protocol.Moment;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Routes;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.view.Echo;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Feeding;
import muster.transport.flow.FeedingChoice;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.Test;

/** One of 60 hubs sends a bundle every 20 ms, and needs the receipts of 20 peers. */
class SignerChoiceTest {
  private static final int HUBS = 60;
  private static final int NEEDED = 20;
  private static final Quorum QUORUM =
      new Quorum(0, IntStream.range(0, HUBS).boxed().toList(), 18, 1, false);
  private static final HubLoad WIDE = new HubLoad(Feeding.PUSHED, 20e6, 0, 0, 0);
  private static final Run RUN =
      new Run(
          0,
          null,
          List.of(
              FieldRecord.of(
                  "kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[5_000])),
          Seal.of(
              Head.sign(
                  Hash.ZERO,
                  SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]),
                  new Entry(1, 1, Hash.ZERO),
                  0)));

  private final Origin origin = new Origin(0);

  @Test
  void inAQuietClusterPeersAreToldToSignOnlyIfSomeHubHasNoLink() {
    Origin origin = new Origin(0);
    origin.recordsForEachBundle = 1;
    origin.run(1_000);
    assertThat(origin.words).isZero();

    origin.hide(59);
    origin.run(1_000);

    assertThat(origin.words).isEqualTo(58);
  }

  @Test
  void aboutHalfSignAndTheyGetEachBundleFirst() {
    Set<Integer> signers = origin.run(2_000);

    assertThat(signers.size()).isBetween(NEEDED + 5, HUBS / 2);
    assertThat(origin.hurried).hasSameElementsAs(signers);
    assertThat(origin.run(3 * PeerMessage.Signing.HOLDS_MILLIS)).isEqualTo(signers);
  }

  @Test
  void allHubsShareTheWork() {
    Map<Integer, Long> origins =
        IntStream.range(0, HUBS)
            .boxed()
            .flatMap(hub -> new Origin(hub).run(1_000).stream())
            .collect(Collectors.groupingBy(hub -> hub, Collectors.counting()));

    assertThat(origins.values()).hasSize(HUBS).allMatch(count -> count <= 2 * HUBS / 3);
  }

  @Test
  void thinAndSlowHubsAreExcused() {
    IntStream.range(30, 50)
        .forEach(hub -> origin.loads.put(hub, new HubLoad(Feeding.PUSHED, 2e6, 0, 0, 0)));
    IntStream.range(50, 60)
        .forEach(hub -> origin.loads.put(hub, new HubLoad(Feeding.PUSHED, 20e6, 0, 0, 15)));

    assertThat(origin.run(2_000)).hasSizeGreaterThan(NEEDED).allMatch(hub -> hub < 30);
  }

  @Test
  void signersThatSeemWellAndSendNothingAreReplacedUntilTheySignAgain() {
    Set<Integer> first = origin.run(2_000);

    origin.mute = first;
    assertThat(origin.run(400)).hasSameSizeAs(first);

    origin.mute = Set.of();
    assertThat(origin.run(400)).isEqualTo(first);
  }

  @Test
  void signersWhoseReceiptsAreForSomethingElseAreReplaced() {
    Set<Integer> first = origin.run(2_000);

    origin.shamming = first;

    assertThat(origin.run(400)).hasSameSizeAs(first).doesNotContainAnyElementsOf(first);
  }

  @Test
  void aSuspectTakesNoSignersPlace() {
    Set<Integer> first = origin.run(2_000);

    origin.peers.suspect(first.iterator().next(), "it sent a receipt with a bad signature");

    assertThat(origin.run(400)).hasSize(first.size() + 1);
  }

  @Test
  void moreSignAsMorePacketsAreLost() {
    int withNoLoss = origin.run(3_000).size();
    origin.lossShare = 0.01;
    assertThat(origin.run(200).size()).isStrictlyBetween(withNoLoss, 40);
    origin.lossShare = 0.1;
    assertThat(origin.run(200)).hasSize(HUBS - 1);
  }

  @Test
  void aClusterThatFallsQuietHasAllSignAndSaysNoMore() {
    origin.run(2_000);
    origin.recordsForEachBundle = 1;
    origin.run(5_000);
    origin.words = 0;

    assertThat(origin.run(20_000)).hasSize(HUBS - 1);
    assertThat(origin.words).isZero();
  }

  @Test
  void everyHubSignsWhenAskedAgain() {
    origin.run(2_000);
    origin.asks = List.of(RUN.head().entry());

    assertThat(origin.run(20)).hasSize(HUBS - 1);
  }

  /** With its peers, which sign at once. */
  private static final class Origin {
    final Map<Integer, HubLoad> loads = new TreeMap<>();
    Set<Integer> shamming = Set.of();
    Set<Integer> mute = Set.of();
    List<Entry> asks = List.of();
    List<Integer> hurried = List.of();
    double lossShare;
    int recordsForEachBundle = 400;
    int words;

    private final Turn turn = new Turn(new Moment(0, 0));

    private final List<SigningDuty> duties = Stream.generate(SigningDuty::new).limit(HUBS).toList();
    private final Peers peers;
    private final LinkMonitor monitor;
    private final SignerChoice choice;
    private long counter;
    private long records;

    Origin(int self) {
      peers = new Peers(self, turn);
      monitor = new LinkMonitor(peers, turn);
      choice = new SignerChoice(peers, monitor, turn);
      List<Integer> others = IntStream.range(0, HUBS).filter(hub -> hub != self).boxed().toList();
      peers.enrol(others, others);
      for (Peer peer : peers.all()) {
        peers.linked(peer.hub(), true);
        peer.measure(new Echo(0, List.of(), 0, true), 0, 80L + peer.hub() % 5);
        loads.put(peer.hub(), WIDE);
      }
    }

    /** That hub is now reached through hub 1. */
    void hide(int hub) {
      peers.linked(hub, false);
      loads.remove(hub);
      new Routes(peers, turn)
          .offered(peers.all().getFirst(), new PeerMessage.RouteOffer(List.of(List.of(hub))));
    }

    /** Returns the hubs that signed for the last bundle. */
    Set<Integer> run(long millis) {
      Set<Integer> signers = Set.of();
      for (long end = turn.millis() + millis; turn.millis() < end; ) {
        turn.begin(new Moment((turn.millis() + 20) * 1_000_000, 0));
        records += recordsForEachBundle;
        monitor.measured(new LinkState(40e6, WIDE, loads, Map.of(), lossShare, 0, 0, 0, 0));
        monitor.tick(
            records, 0, new FeedingChoice.Progress(records, 0, true, turn.millis()), 0, QUORUM);
        signers = send(new Bundle(peers.self(), ++counter, List.of(RUN), asks, List.of()));
      }
      return signers;
    }

    private Set<Integer> send(Bundle bundle) {
      Effect.Broadcast sent = choice.address(List.copyOf(loads.keySet()), bundle, NEEDED);
      hurried = sent.hubs().subList(0, sent.signers());
      for (Effect effect : turn.end()) {
        if (effect instanceof Effect.ToPeer(int hub, PeerMessage.Signing word)) {
          duties.get(hub).told(peers.self(), word, turn.millis());
          words++;
        }
      }
      Set<Integer> signers = new HashSet<>(sent.hubs());
      signers.removeAll(mute);
      signers.removeIf(hub ->
          !duties.get(hub).includes(bundle, LinkState.UNMEASURED, NEEDED + 1, turn.millis()));
      for (int hub : signers) {
        Hash manifest = shamming.contains(hub) ? Hash.ZERO : bundle.manifest().root();
        Receipt receipt = new Receipt(hub, Hash.ZERO, List.of(), RUN.head().signature());
        choice.signed(new PeerMessage.BundleReceipt(bundle.counter(), manifest, receipt));
      }
      signers.removeAll(shamming);
      return signers;
    }
  }
}
