package muster.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.proof.log.Run;
import muster.protocol.view.Coverage;
import muster.protocol.view.HubView;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** A hub that is far behind, as the others and its operator see it. */
class RejoinTest {
  private static final int HUBS = 5;
  private static final int RECORDS = 21_000;

  private final ScriptedCluster stage = new ScriptedCluster(HUBS, 1, 0);
  private final SimUnit unit = stage.unit(1);

  @Test
  void aHubFarBehindSaysSoAndIsAWitnessOnlyWhenItIsNeeded() {
    stage.hub(0).disk().setFull(true);
    stage.add(unit, new int[RECORDS]);
    stage.awaitSaved(unit);
    stage.until(() -> stage.view(0).sync().catchUp() != null);

    assertThat(requireNonNull(stage.view(0).sync().catchUp()).leftMillis()).isNull();
    assertThat(witnesses(4)).containsExactly(1, 2, 3, 4);
    assertThat(witnesses(5)).contains(0);

    stage.hub(0).disk().setFull(false);
    stage.until(() -> stage.view(0).sync().catchUp() == null && stage.held(0, unit) == RECORDS);
  }

  @Test
  void recordsThatOneHubAloneHoldsArePushedToAllAndNotPulled() {
    strand(RECORDS);
    stage.world.network.heal();

    stage.until(() -> isHeldByAll(RECORDS));
    stage.run(1_000);

    for (int hub = 1; hub < HUBS; hub++) {
      assertThat(stage.view(hub).sync().pulledRecords()).isZero();
    }
    unit.start();
    stage.settle();
  }

  @Test
  void thoseThatItListsArePulledIfThePushesDoNotArrive() {
    strand(RECORDS);
    stage.hub(0).restart();
    stage.world.network.tamper((_, frame) -> isRelease(frame) ? List.of() : List.of(frame));
    stage.world.network.heal();

    stage.until(() -> isHeldByAll(RECORDS));

    unit.start();
    stage.settle();
  }

  @Test
  void theyArePulledByTooFewHubsToProveAnything() {
    strand(RECORDS);
    stage.isolate(unit, 0, 1);

    stage.until(() -> stage.held(1, unit) == RECORDS);
  }

  @Test
  void eachIsPushedOnceThoughTheUnitGoesOnWriting() {
    strand(1_000);
    Map<Long, Integer> copies = new HashMap<>();
    stage.world.network.tamper((_, frame) -> {
      if (Wire.decode(frame) instanceof Bundle bundle) {
        for (Run run : bundle.runs()) {
          LongStream.range(run.start(), run.end()).forEach(at -> copies.merge(at, 1, Integer::sum));
        }
      }
      return List.of(frame);
    });

    stage.world.network.heal();
    unit.start();
    stage.world.scheduler.every(20, () -> stage.add(unit, 1, 1));
    stage.until(() -> stage.held(1, unit) > 3_000);

    assertThat(copies).containsKeys(0L, 3_000L);
    assertThat(copies.values()).allMatch(count -> count < HUBS);
  }

  /** Leaves records at hub 0, which is cut off, and turns their unit off. */
  private void strand(int records) {
    stage.isolate(unit, 0);
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);
    stage.add(unit, new int[records]);
    stage.awaitAccepted(unit, records);
    unit.cutPower();
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);
  }

  private boolean isHeldByAll(long records) {
    return IntStream.range(0, HUBS).allMatch(hub -> stage.held(hub, unit) == records);
  }

  private static boolean isRelease(byte[] frame) {
    return Wire.decode(frame) instanceof Bundle bundle
        && bundle.counter() == Bundle.UNNUMBERED
        && bundle.carriesRecords();
  }

  private List<Integer> witnesses(int needed) {
    HubView view = stage.view(1);
    return requireNonNull(
            Coverage.confirmed(
                view.holdings(), view.witnesses(), _ -> true, needed, Coverage.Extent.TO_CUT_OFFS))
        .stream()
        .map(witness -> witness.hub())
        .toList();
  }
}
