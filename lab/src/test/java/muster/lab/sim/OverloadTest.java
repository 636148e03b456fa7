package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import muster.transport.flow.Batching;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A heavy unit and a light one share hub 0, while hubs are too slow to get any receipt out. */
class OverloadTest {
  private static final int RECORD_BYTES = 10_000;
  private static final int BACKLOG_RECORDS = 600;

  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
  private final SimUnit heavy = stage.unit(0);
  private final SimUnit light = stage.unit(1);
  private final List<Long> gatherMillis = new ArrayList<>();
  private boolean receiptsLost;

  @BeforeEach
  void overhear() {
    light.move(List.of(0));
    stage.world.network.tamper((_, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof HubMessage.Credit credit) {
        gatherMillis.add(credit.batchMillis() - Batching.UNIT_MILLIS);
      }
      boolean lost = receiptsLost && message instanceof PeerMessage.BundleReceipt;
      return lost ? List.of() : List.of(frame);
    });
  }

  @Test
  void aUnitThatWritesMoreThanTheDisksHoldLeavesRoomForOthers() {
    stage.world.hubs.forEach(hub -> hub.disk().setFreeBytes(20L * RECORD_BYTES));
    heavy.append(
        Stream.generate(() -> stage.record(heavy, Op.LOG, "1", "", RECORD_BYTES))
            .limit(60)
            .toList());
    stage.run(20_000);

    light.append(List.of(stage.record(light, Op.LOG, "1", "", RECORD_BYTES)));
    stage.run(20_000);

    assertThat(light.unsaved()).isZero();
  }

  @Test
  void bothUnitsRecordsAreAcceptedAndWaitOnTheHubsDisk() {
    overload();

    assertThat(heavy.progress().accepted()).isEqualTo(BACKLOG_RECORDS);
    assertThat(light.progress().accepted()).isEqualTo(light.progress().queued());

    receiptsLost = false;
    stage.settle();
    assertThat(stage.held(4, heavy)).isEqualTo(BACKLOG_RECORDS);
  }

  @Test
  void unitsAreAskedToGatherUntilTheHubsRecover() {
    overload();
    assertThat(gatherMillis).anyMatch(millis -> millis > 0);

    receiptsLost = false;
    stage.settle();
    for (int i = 0; i < 30; i++) {
      stage.add(light, 1);
      stage.run(1_000);
    }
    assertThat(gatherMillis).last().isEqualTo(0L);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "1, 3"})
  void hungDisksCostSavingNoMoreThanDeadHubs(int crashes, int hung) {
    ScriptedCluster five = new ScriptedCluster(5, crashes, 0);
    SimUnit unit = five.unit(0);
    five.world.hubs.subList(5 - hung, 5).forEach(hub -> hub.setSyncMicros(600_000_000));

    for (int step = 0; step < 240; step++) {
      unit.append(List.of(five.record(unit, Op.LOG, "1", "", 100_000)));
      five.run(125);
    }
    five.run(2_000);

    assertThat(unit.unsaved()).isZero();
  }

  @Test
  void oneSlowHubMakesNobodyGather() {
    lag(20, List.of(stage.hub(3)));
    writeBacklog();
    lag(40, List.of(stage.hub(3)));

    assertThat(gatherMillis).containsOnly(0L);
  }

  /** It lasts past the time after which hubs with CPU to spare would lift the unit's limit. */
  private void overload() {
    lag(20, stage.world.hubs);
    receiptsLost = true;
    writeBacklog();
    lag(40, stage.world.hubs);
    stage.awaitAccepted(light, light.progress().queued());
  }

  private void writeBacklog() {
    heavy.append(
        Stream.generate(() -> stage.record(heavy, Op.ADD, "1", "", RECORD_BYTES))
            .limit(BACKLOG_RECORDS)
            .toList());
  }

  private void lag(int turns, List<SimHub> slow) {
    for (int i = 0; i < turns; i++) {
      if (i % 5 == 0) {
        stage.add(light, 1);
      }
      slow.forEach(Machine::pause);
      stage.run(177);
      slow.forEach(Machine::resume);
      stage.run(20);
    }
  }
}
