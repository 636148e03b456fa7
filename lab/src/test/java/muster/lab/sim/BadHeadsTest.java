package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs sign for heads before they check them, and liars send heads that no unit signed. */
class BadHeadsTest {
  private static final Lies BAD_HEADS = new Lies(Set.of(LieMode.BAD_HEADS), Set.of());
  private static final long NEVER_MICROS = 1_000_000_000;

  private final ScriptedCluster cluster = new ScriptedCluster(6, 1, 1);
  private final SimUnit unit = cluster.unit(0);

  /** The liar goes through its five tricks in turn, so each number of runs ends with another. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void whatWasSavedOutlivesItsUnitItsLyingHubAndAPowerCutBeforeAnyCheck(int runs) {
    beginTheLog();
    cluster.world.hubs.forEach(hub -> hub.setCheckMicros(NEVER_MICROS));
    lie(0);
    for (int i = 0; i < runs; i++) {
      cluster.add(unit, 1);
      cluster.run(200);
    }
    long saved = unit.progress().saved();

    unit.cutPower();
    cluster.hub(0).cutPower();
    for (SimHub hub : cluster.world.hubs.subList(1, 6)) {
      hub.checkpoint();
      hub.restart();
    }

    cluster.until(() -> cluster.isComplete(1));
    assertThat(saved).isGreaterThanOrEqualTo(2);
    assertThat(cluster.total(1)).isGreaterThanOrEqualTo(saved);
  }

  @Test
  void aHubAmongNothingButLiarsProvesOnlyWhatUnitsSigned() {
    beginTheLog();
    cluster.hub(5).setCheckMicros(700_000);
    for (SimHub hub : cluster.world.hubs.subList(0, 5)) {
      hub.liar.tell(BAD_HEADS);
    }

    for (int i = 0; i < 100; i++) {
      cluster.add(cluster.unit(i % 3), 1);
      cluster.run(100);
      var _ = cluster.isComplete(5);
      if (i % 20 == 10) {
        cluster.hub(5).restart();
      }
    }

    assertThat(cluster.world.rarePaths.counts()).containsKey("a hub cut off a bad head");
    cluster.world.hubs.forEach(hub -> hub.liar.tell(Lies.NONE));
    cluster.settle();
    assertThat(cluster.total(5)).isEqualTo(101);
  }

  @Test
  void madeUpRecordsThatHubsOnceListedCostNoReadItsLabelAndNameNobody() {
    beginTheLog();
    cluster.world.hubs.forEach(hub -> hub.setCheckMicros(1_900_000));
    cluster.world.network.tamper(
        (_, frame) -> Wire.decode(frame) instanceof Pull ? List.of() : List.of(frame));
    Bundle madeUp = new Bundle(0, 1, List.of(madeUpRun(1_000)), List.of(), List.of());
    for (int hub = 1; hub <= 3; hub++) {
      cluster.hub(hub).links.fromPeer(0, madeUp);
    }
    cluster.run(2_000);
    cluster.world.network.tamper((_, frame) -> List.of(frame));
    cluster.world.hubs.forEach(hub -> hub.setCheckMicros(200));
    cluster.hub(5).setCheckMicros(300_000);

    for (long millis = 0; millis < 2 * ScriptedCluster.MAX_AGE_MILLIS; millis += 50) {
      cluster.add(unit, 1);
      cluster.run(50);
      assertThat(cluster.isComplete(5)).as("after %d ms", millis).isTrue();
    }

    assertThat(cluster.world.rarePaths.counts()).containsEntry("a hub cut off a bad head", 3L);
    assertThat(cluster.view(5).sync().peers()).allMatch(peer -> peer.suspicion() == null);
  }

  @Test
  void aHubSignsForAnUncheckedHeadButAnswersNoAskFromIt() {
    beginTheLog();
    cluster.hub(1).setCheckMicros(NEVER_MICROS);
    List<Hash> signed = new ArrayList<>();
    cluster.world.network.tamper((_, frame) -> {
      if (Wire.decode(frame) instanceof BundleReceipt receipt) {
        signed.add(receipt.manifest());
      }
      return List.of(frame);
    });
    Run run = madeUpRun(1);
    Bundle push = new Bundle(0, 1, List.of(run), List.of(), List.of());

    cluster.hub(1).links.fromPeer(0, push);
    cluster.hub(1).links.fromPeer(0, new Bundle(0, 2, List.of(), push.entries(), List.of()));
    cluster.run(1_000);

    assertThat(signed).containsExactly(push.manifest().root());
  }

  /** A hub checks the first run of a log at once. */
  private void beginTheLog() {
    cluster.add(unit, 1);
    cluster.settle();
  }

  private void lie(int hub) {
    assertThat(cluster.world.mayBeDishonest(cluster.hub(hub))).isTrue();
    cluster.hub(hub).liar.tell(BAD_HEADS);
  }

  private Run madeUpRun(int count) {
    Branch real = cluster.view(1).holdings().branches(unit.id).getFirst();
    List<FieldRecord> records =
        Collections.nCopies(count, cluster.record(unit, Op.ADD, "1", "", 0));
    Peaks end = real.peaks().appendAll(FieldRecord.leafHashes(records));
    Head head = new Head(unit.id, end.size(), end.root(), 0, real.seal().head().signature());
    return new Run(real.size(), null, records, Seal.of(head));
  }
}
