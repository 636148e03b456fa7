package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.protocol.view.Unsaved;
import muster.protocol.view.WaitReason;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of docs/flow-control.md, for a busy unit and a quiet one at hub 0. */
class LogSendingTest {
  private static final int RECORD_BYTES = 5_000;
  private static final int RECORDS = 400;

  private final ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
  private final SimUnit busy = stage.unit(0);
  private final SimUnit quiet = stage.unit(1);

  /** What hub 0 has pushed, once for each peer. */
  private final List<Run> pushed = new ArrayList<>();

  private Predicate<Message> lost = _ -> false;

  @BeforeEach
  void overhear() {
    quiet.move(List.of(0));
    stage.world.network.tamper((from, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof Bundle bundle && from.equals(stage.hub(0))) {
        bundle.runs().stream().filter(run -> !run.records().isEmpty()).forEach(pushed::add);
      }
      return lost.test(message) ? List.of() : List.of(frame);
    });
  }

  @Test
  void aHubAcceptsAllThoughNothingReachesItsPeers() {
    losePushes();

    stage.run(3_000);

    assertThat(busy.progress().accepted()).isEqualTo(RECORDS);
  }

  @Test
  void untilSomethingArrivesItSendsOnlyTheOldestRecordsAgain() {
    losePushes();

    stage.run(60_000);

    assertThat(pushed).allMatch(run -> run.end() <= 25);
    assertThat(pushed).filteredOn(run -> run.start() == 0).hasSizeBetween(4, 60);
  }

  @Test
  void thenItSendsEachRecordOnceInOrderAndInLongerRuns() {
    losePushes();
    // A run is a tenth of a window, so the window needs enough records to grow on.
    write(busy);
    write(busy);
    stage.run(10_000);
    lost = _ -> false;
    pushed.clear();

    stage.awaitSaved(busy);

    List<Integer> lengths = pushed.stream().map(run -> run.records().size()).toList();
    assertThat(lengths.stream().mapToInt(length -> length).sum()).isEqualTo(2 * 3 * RECORDS);
    assertThat(pushed).map(Run::start).isSorted();
    assertThat(lengths).filteredOn(length -> length > 4 * lengths.getFirst()).hasSizeGreaterThan(8);
    assertThat(stage.view(1).sync().pulledRecords()).isZero();
  }

  @Test
  void aQuietUnitsRecordIsSavedThoughABusyLogFillsTheWindow() {
    lost = message -> carries(message, busy);
    write(busy);
    stage.run(500);

    stage.add(quiet, 1);
    stage.run(500);

    assertThat(quiet.unsaved()).isZero();
    assertThat(busy.progress().saved()).isZero();
  }

  @Test
  void whatHasArrivedIsNotSentAgainThoughItsReceiptsAreLost() {
    lost = message -> message instanceof BundleReceipt;
    write(busy);
    stage.until(() -> stage.held(1, busy) == RECORDS);
    lost = _ -> false;

    stage.awaitSaved(busy);

    assertThat(pushed.stream().mapToInt(run -> run.records().size()).sum()).isEqualTo(2 * RECORDS);
  }

  @Test
  void aHubDoesNotSendWhatItsUnitHasTakenToAnother() {
    losePushes();
    stage.run(3_000);
    lost = message -> message instanceof Bundle bundle && bundle.origin() == 0;
    busy.move(List.of(1));
    stage.awaitSaved(busy);
    lost = _ -> false;
    pushed.clear();

    stage.run(30_000);

    assertThat(pushed).isEmpty();
  }

  @Test
  void aHubSaysWhyRecordsWait() {
    lost = message -> message instanceof Bundle;
    stage.add(quiet, 1);
    stage.run(600);
    assertThat(reasonOf(quiet)).isEqualTo(WaitReason.RECEIPTS);

    write(busy);
    stage.run(3_000);
    assertThat(reasonOf(busy)).isEqualTo(WaitReason.TURN);
    assertThat(logOf(busy).records()).isEqualTo(RECORDS);
    assertThat(logOf(busy).millis()).isBetween(2_000L, 3_000L);

    stage.isolate(busy, 0);
    stage.run(6_000);
    assertThat(reasonOf(busy)).isEqualTo(WaitReason.PEERS);

    lost = _ -> false;
    stage.settle();
    stage.run(1_000);
    assertThat(stage.view(0).sync().unsaved().logs()).isEmpty();
  }

  private WaitReason reasonOf(SimUnit unit) {
    return logOf(unit).reason();
  }

  private Unsaved.Log logOf(SimUnit unit) {
    return stage.view(0).sync().unsaved().logs().stream()
        .filter(log -> log.unit() == unit.id)
        .findFirst()
        .orElseThrow();
  }

  private void losePushes() {
    lost = message -> carries(message, busy);
    write(busy);
  }

  private static boolean carries(Message message, SimUnit unit) {
    return message instanceof Bundle bundle
        && bundle.runs().stream().anyMatch(run -> run.unit() == unit.id);
  }

  private void write(SimUnit unit) {
    unit.append(
        Stream.generate(() -> stage.record(unit, Op.LOG, "1", "", RECORD_BYTES))
            .limit(RECORDS)
            .toList());
  }
}
