package muster.hub.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.Greetings;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Turn;
import muster.protocol.save.LogSender;
import muster.protocol.save.ReceiptGatherer;
import muster.protocol.save.ReceiptSigner;
import muster.protocol.standing.CurrentStanding;
import muster.protocol.standing.Identity;
import muster.protocol.standing.RosterRepair;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.testkit.MemoryDisk;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which bundles hub 0 of twelve leaves to the others, when three receipts save a record. */
class ReceiptSignerTest {
  private static final List<Integer> OTHERS = IntStream.range(1, 12).boxed().toList();
  private static final ClusterPlan PLAN =
      ClusterPlan.of(ClusterPlan.loopback(12, 1), 1, 2, 0).withSecret(Hash.ZERO, 0);
  private static final Run HELD = PLAN.signedRoster();

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final LinkMonitor monitor = new LinkMonitor(peers, turn);
  private final ReceiptSigner signer;

  ReceiptSignerTest() throws IOException {
    Store store = Store.open(new MemoryDisk(1), StoreLimits.SMALL);
    Hash cluster = Roster.of(HELD.records()).cluster();
    var setup = new HubSetup(cluster, PLAN.keyOf("h0"), HELD, true, false, new SplittableRandom(1));
    Identity identity = new Identity(setup, 0, store, turn);
    store.append(null, 0, HELD.records(), HELD.seal(), HELD.head().root());
    OTHERS.forEach(hub -> identity.greetedBy(hub, null, Roster.of(HELD.records())));
    store.commit();
    identity.synced(store.mark());
    LogsOnDisk onDisk = new LogsOnDisk(store, store.mark(), null, _ -> {});
    Intake intake = new Intake(store, onDisk, turn);
    CurrentStanding currentStanding =
        new CurrentStanding(identity, new RosterRepair(store), onDisk, store, turn);
    LogSender logs =
        new LogSender(onDisk, intake, peers, new Witnesses(0, store, turn), monitor, turn);
    ReceiptGatherer gatherer = new ReceiptGatherer(onDisk, intake, logs, turn);
    signer = new ReceiptSigner(onDisk, intake, currentStanding, peers, monitor, gatherer, turn);
    peers.enrol(OTHERS, OTHERS);
    for (Peer peer : peers.all()) {
      peers.linked(peer.hub(), true);
      new Greetings(
              new Greetings.Self(
                  Hash.ZERO, SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]), 0),
              peers,
              turn,
              _ -> null)
          .greeted(peer, new Greeting(null, false));
    }
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          own room, others' room, others heard, asked again, signs
          100,      100,          11,           false,       true
          10,       15,           11,           false,       true
          10,       100,          11,           false,       false
          10,       100,          11,           true,        true
          10,       100,          5,            false,       false
          10,       100,          4,            false,       true
          """)
  void aThinHubLeavesABundleOnlyWhileEnoughRoomierOnesCanSaveIt(
      int room, int othersRoom, int heard, boolean askedAgain, boolean signs) {
    Map<Integer, HubLoad> loads = new HashMap<>();
    OTHERS
        .subList(0, heard)
        .forEach(hub -> loads.put(hub, new HubLoad(Feeding.PUSHED, othersRoom, 0, 0, 0)));
    monitor.measured(new LinkState(room, new HubLoad(Feeding.PUSHED, room, 0, 0, 0), loads));
    Bundle pushed = new Bundle(1, 1, List.of(HELD), List.of(), List.of());

    signer.consider(askedAgain ? pushed.withoutRecords() : pushed, null);

    assertThat(turn.end())
        .filteredOn(
            effect -> effect instanceof Effect.ToPeer to && to.message() instanceof BundleReceipt)
        .hasSize(signs ? 1 : 0);
  }
}
