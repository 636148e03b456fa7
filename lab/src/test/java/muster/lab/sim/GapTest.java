package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Promise 5 for a busy unit whose first records were saved by hubs 0 and 1, which are then cut off
 * from it and from the others. Those are enough to save, but never get the gap filled.
 */
class GapTest {
  private static final int RECORD_BYTES = 20_000;

  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 0);
  private final SimUnit unit = stage.unit(0);
  private long sentRecords;

  @BeforeEach
  void leaveAGap() {
    // The simulated store syncs each of these records by itself, which is not what is tested.
    stage.hub(2).setSyncMicros(200);
    stage.isolate(unit, 0, 1);
    stage.add(unit, 1, 2, 3);
    stage.awaitSaved(unit);
    stage.isolate(unit, 2, 3, 4);
    stage.world.network.tamper((_, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof UnitMessage.Append append) {
        sentRecords += append.run().records().size();
      }
      sentRecords += message instanceof UnitMessage.AppendParts ? 1 : 0;
      return message instanceof HubMessage.Fill ? List.of() : List.of(frame);
    });
  }

  @Test
  void aHubAcceptsMoreThanItWouldHoldInMemoryAndKeepsItThroughAPowerCut() {
    write(1_600);
    stage.run(30_000);
    assertThat(unit.progress().accepted()).isEqualTo(1_603);

    unit.cutPower();
    stage.hub(2).cutPower();
    stage.hub(2).start();
    stage.world.network.heal();
    stage.until(() -> stage.held(0, unit) == 1_603);
    stage.until(() -> stage.view(2).sync().parkedBytes() == 0);
  }

  @Test
  void aUnitThatComesBackToAHubSendsOnlyWhatItHasNotAccepted() {
    for (int visit = 1; visit <= 20; visit++) {
      write(5);
      stage.awaitAccepted(unit, 3 + 5L * visit);
      unit.move(List.of());
      unit.move(List.of(2));
    }

    assertThat(sentRecords).isEqualTo(100);
    stage.settle();
  }

  @Test
  void busyHubsAcceptAllThatAGapKeepsThemFromSaving() {
    write(1);
    stage.awaitAccepted(unit, 4);
    write(299);
    for (int turn = 0; turn < 100; turn++) {
      stage.world.hubs.forEach(Machine::pause);
      stage.run(177);
      stage.world.hubs.forEach(Machine::resume);
      stage.run(20);
    }

    assertThat(unit.progress().accepted()).isEqualTo(303);
  }

  @Test
  void aBacklogThatCannotBeSavedIsNotPaced() {
    unit.move(List.of());
    write(600);
    stage.run(5_000);
    unit.move(List.of(2));
    stage.run(8_000);

    assertThat(unit.progress().accepted()).isEqualTo(603);
  }

  private void write(int records) {
    unit.append(
        Stream.generate(() -> stage.record(unit, Op.ADD, "1", "", RECORD_BYTES))
            .limit(records)
            .toList());
  }
}
