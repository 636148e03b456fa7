package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.protocol.node.Event;
import muster.protocol.view.SyncStatus.Reach;
import muster.protocol.view.SyncStatus.Refusing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One unit sends more than the disks hold, and the others must still be heard. */
class SharedRoomTest {
  private static final int DISK_BYTES = 4_000_000;

  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
  private final SimUnit heavy = stage.unit(0);
  private final SimUnit light = stage.unit(1);

  @ParameterizedTest
  @CsvSource({"10000, 1", "10000, 1.2", "10000, 50", "10000, 0.7", "300, 1", "300, 50"})
  void whateverItsRecordsAndItsHubsDisk(int recordBytes, double firstDisk) {
    setDisks(firstDisk);
    flood(heavy, recordBytes);

    assertOthersAreHeard();
    assertThat(heavy.progress().accepted() * (recordBytes + 250L)).isGreaterThan(DISK_BYTES / 3);
    assertThat(stage.view(3).sync().refusing()).isEqualTo(new Refusing(false, List.of(heavy.id)));
  }

  @Test
  void throughEveryHubAndAcrossRestarts() {
    setDisks(50);
    flood(heavy, 10_000);
    for (int round = 0; round < 10; round++) {
      stage.world.hubs.forEach(SimHub::restart);
      heavy.move(List.of(round % 5));
      stage.run(10_000);
    }
    assertOthersAreHeard();
  }

  @Test
  void atARoomyHubThatIsCutOff() {
    setDisks(50);
    stage.isolate(heavy, 0);
    stage.run(10_000);
    flood(heavy, 10_000);
    stage.world.network.heal();
    stage.run(60_000);
    assertOthersAreHeard();
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 2", "3, 1, 1", "5, 2, 2", "5, 1, 1"})
  void aHealedPartitionHasRoomForBothSides(int hubs, int crashes, int firstSide) {
    ScriptedCluster split = new ScriptedCluster(hubs, crashes, 0);
    split.world.hubs.forEach(hub -> hub.disk().setFreeBytes(DISK_BYTES));
    split.run(2_000);
    split.isolate(split.unit(0), IntStream.range(0, firstSide).toArray());
    split.unit(1).move(List.of(hubs - 1));
    flood(split, split.unit(0), 10_000);
    flood(split, split.unit(1), 10_000);
    split.world.hubs.forEach(SimHub::restart);
    split.run(30_000);
    assertThat(split.view(0).sync().refusing().units()).containsExactly(split.unit(0).id);
    assertThat(split.held(0, split.unit(0)) * 10_000)
        .isGreaterThan(DISK_BYTES / 2L * firstSide / hubs);

    split.world.network.heal();
    split.run(60_000);
    split.add(split.unit(2), 1);
    split.awaitSaved(split.unit(2));
    assertThat(IntStream.range(0, hubs)).allMatch(hub -> split.view(hub).writable());
    split.until(() -> IntStream.range(0, hubs).allMatch(split::isComplete));
  }

  @Test
  void roomThatWasKeptBackForAHubIsGivenOutWhenItReturnsWithNothing() {
    setDisks(1);
    stage.hub(4).cutPower();
    stage.run(10_000);
    flood(heavy, 10_000);
    long withoutIt = heavy.progress().accepted();
    stage.add(light, 1);
    stage.awaitSaved(light);

    stage.hub(4).start();
    stage.awaitAccepted(heavy, withoutIt + 10);
    stage.until(() -> stage.view(0).sync().keptBackBytes() == 0);
    assertOthersAreHeard();
  }

  @Test
  void aCutOffHubRemembersThatTheDisksWereEnlarged() {
    setDisks(1);
    flood(heavy, 10_000);
    stage.world.hubs.forEach(hub -> hub.disk().setFreeBytes(1_000L * DISK_BYTES));
    stage.awaitSaved(heavy);
    stage.isolate(heavy, 0);
    stage.run(2_000);
    stage.hub(0).restart();

    write(stage, heavy, 100, 10_000);
    stage.awaitAccepted(heavy, 700);
  }

  @Test
  void smallRecordsThatPeersLackAreNotTakenForLargeOnes() {
    stage.world.hubs.forEach(hub -> hub.disk().setFreeBytes(2 * DISK_BYTES));
    write(stage, heavy, 330, 10_000);
    stage.awaitSaved(heavy);
    stage.run(2_000);
    stage.isolate(heavy, 0);
    stage.run(10_000);
    write(stage, heavy, 500, 16);
    stage.awaitAccepted(heavy, 830);

    write(stage, heavy, 1, 10_000);
    stage.awaitAccepted(heavy, 831);
  }

  @Test
  void whatHubsToldOverLinksThatAreGoneHoldsNobodyBack() {
    setDisks(1);
    flood(heavy, 10_000);
    stage.world.network.separate(stage.hub(0), stage.hub(3));
    stage.world.network.separate(stage.hub(0), stage.hub(4));
    stage.world.hubs.forEach(hub -> hub.disk().setFreeBytes(100L * DISK_BYTES));
    stage.until(() -> stage.view(0).sync().peers().getLast().reach() == Reach.ROUTED);
    stage.run(10_000);
    stage.throughout(() -> stage.view(0).sync().refusing().equals(Refusing.NOBODY));
    stage.awaitSaved(heavy);
  }

  @Test
  void moreRoomEndsTheRefusal() {
    setDisks(1);
    flood(heavy, 10_000);
    stage.world.hubs.forEach(hub -> hub.disk().setFreeBytes(100L * DISK_BYTES));
    stage.awaitSaved(heavy);
    stage.until(() -> stage.view(3).sync().refusing().equals(Refusing.NOBODY));
  }

  @Test
  void aDiskThatIsFarSmallerHoldsNobodyBack() {
    stage.hub(3).disk().setFreeBytes(DISK_BYTES / 10);
    flood(heavy, 10_000);
    stage.awaitSaved(heavy);
  }

  @Test
  void noRoomIsKeptBackForTheTimeInWhichAHubWasFull() {
    setDisks(1);
    stage.hub(3).disk().setFreeBytes(DISK_BYTES / 10);
    stage.run(2_000);
    flood(heavy, 10_000);
    assertThat(stage.view(3).writable()).isFalse();
    assertThat(stage.view(0).sync().keptBackBytes()).isZero();

    stage.hub(3).cutPower();
    stage.run(10_000);
    assertThat(stage.view(0).sync().keptBackBytes()).isZero();
  }

  @Test
  void newSharesKeepRoomBackWhileAHubIsAway() {
    setDisks(1);
    stage.hub(0).post(new Event.NewShareKept(500_000));
    stage.run(2_000);
    stage.hub(4).cutPower();
    stage.run(10_000);
    stage.hub(0).post(new Event.NewShareKept(1_000_000));
    stage.run(10_000);
    assertThat(stage.view(0).sync().keptBackBytes()).isEqualTo(250_000);

    stage.hub(0).restart();
    stage.run(10_000);
    assertThat(stage.view(0).sync().keptBackBytes()).isEqualTo(250_000);

    stage.hub(4).start();
    stage.until(() -> stage.view(0).sync().keptBackBytes() == 0);
  }

  @Test
  void disksThatFillAtOneStrokeUnderLoadLeaveEveryHubComplete() {
    for (int step = 0; step < 200; step++) {
      stage.add(stage.unit(step % 3), 1);
      stage.run(5);
      if (step >= 100 && step < 105) {
        stage.hub(step - 100).disk().setFull(true);
      }
    }
    stage.run(30_000);
    assertThat(stage.view(0).writable()).isFalse();
    stage.throughout(this::allAreComplete);
  }

  @Test
  void aBacklogBeyondAGapLeavesRoomToJoinItsLog() {
    ScriptedCluster split = gapAtACutOffHub(DISK_BYTES, 10_000, 0);
    flood(split, split.unit(0), 10_000);
    assertThat(split.unit(0).progress().accepted()).isGreaterThan(80);

    split.world.network.heal();
    split.run(120_000);
    assertThat(IntStream.range(0, 3)).allMatch(hub -> split.view(hub).writable());
    split.until(() -> IntStream.range(0, 3).allMatch(split::isComplete));
  }

  @Test
  void aUnitSendsNoOldRecordsThatCannotCloseTheGap() {
    ScriptedCluster split = gapAtACutOffHub(100L * DISK_BYTES, 1_000_000, 4 << 20);
    write(split, split.unit(0), 1, 10_000);
    split.run(60_000);

    assertThat(split.unit(0).progress().accepted()).isEqualTo(21);
    assertThat(split.view(0).sync().parkedBytes()).isBetween(10_000L, 20_000L);
  }

  @Test
  @ExpectedToFail("journal/bugs/backlog-beyond-gap-fills-hub-for-good.md")
  void aBacklogBeyondAGapTakesItsRoomOnce() throws IOException {
    ScriptedCluster split = gapAtACutOffHub(10L * DISK_BYTES, 10_000, 0);
    write(split, split.unit(0), 200, 10_000);
    split.awaitAccepted(split.unit(0), 220);
    split.settle();

    assertThat(split.hub(1).disk().freeBytes() - split.hub(0).disk().freeBytes())
        .isLessThan(1_000_000);
  }

  /** Unit 0 has saved 20 records at the others, and no longer keeps the first of them. */
  private static ScriptedCluster gapAtACutOffHub(long diskBytes, int recordBytes, long keptBytes) {
    ScriptedCluster split = new ScriptedCluster(3, 1, 0);
    SimUnit unit = split.unit(0);
    unit.setKeptBytes(keptBytes);
    unit.cutPower();
    unit.start();
    split.world.hubs.forEach(hub -> hub.disk().setFreeBytes(diskBytes));
    split.run(2_000);
    split.isolate(unit, 1, 2);
    for (int i = 0; i < 20; i++) {
      write(split, unit, 1, recordBytes);
      split.awaitSaved(unit);
    }
    split.run(30_000);
    split.isolate(unit, 0);
    return split;
  }

  private void assertOthersAreHeard() {
    for (int report = 0; report < 300; report++) {
      stage.add(light, 1);
      stage.run(100);
    }
    stage.awaitSaved(light);
    assertThat(heavy.unsaved()).isPositive();
    assertThat(IntStream.range(0, 5).mapToObj(stage::view)).allMatch(view -> view.writable());
    stage.until(this::allAreComplete);
  }

  private boolean allAreComplete() {
    return IntStream.range(0, 5).allMatch(stage::isComplete);
  }

  /** The heavy unit's own hub has this many times the others' disk. */
  private void setDisks(double first) {
    stage.world.hubs.forEach(hub -> hub.disk().setFreeBytes(DISK_BYTES));
    stage.hub(0).disk().setFreeBytes((long) (first * DISK_BYTES));
    stage.run(2_000);
  }

  private void flood(SimUnit unit, int recordBytes) {
    flood(stage, unit, recordBytes);
  }

  private static void flood(ScriptedCluster cluster, SimUnit unit, int recordBytes) {
    write(cluster, unit, 3L * DISK_BYTES / 2 / recordBytes, recordBytes);
    cluster.run(60_000);
  }

  private static void write(ScriptedCluster cluster, SimUnit unit, long records, int recordBytes) {
    unit.append(
        Stream.generate(() -> cluster.record(unit, Op.LOG, "1", "", recordBytes))
            .limit(records)
            .toList());
  }
}
