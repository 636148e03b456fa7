package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import muster.client.outbox.OtherCopies;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.protocol.wire.HubMessage;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A unit that loses power, or is restored from a backup taken at record 100 of 150. */
class RestoreTest {
  private static final List<FieldRecord> NEW = Records.of("new", 3, 0);

  private final ScriptedHubs hubs = new ScriptedHubs();

  @Test
  void havingReachedAHubItGoesOnFromItsSavedHead() throws IOException {
    UnitRig rig = restored(true);
    rig.runUntil(() -> rig.node.hasAskedHubs() && !rig.node.isBehind());
    assertThat(rig.node.progress().saved()).isEqualTo(150);
    rig.append(NEW);
    rig.runUntilSaved();

    assertThat(sizes()).containsExactly(153);
    assertThat(new UnitRig(hubs, rig.disk.afterPowerCut()).entry()).isEqualTo(rig.entry());
  }

  @Test
  void recordsThatWereUnsavedInTheBackupAreNotSentTwice() throws IOException {
    UnitRig rig = restored(false);
    rig.runUntil(() -> rig.node.progress().saved() == 150);
    assertThat(rig.recordsSent()).isZero();
  }

  @Test
  void havingWrittenFirstItForksAndLosesNothing() throws IOException {
    UnitRig rig = restored(true);
    rig.append(NEW);
    rig.runUntilSaved();
    rig.cutLinks();
    rig.runFor(5_000);

    assertThat(sizes()).containsExactly(150, 103);
    assertThat(rig.entry().size()).isEqualTo(103);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 50, 70})
  void itNotesHowFarItsOtherCopyWrote(int writtenFirst) throws IOException {
    UnitRig rig = restored(true);
    assertThat(OtherCopies.end(rig.disk)).isZero();
    rig.append(Records.of("new", writtenFirst, 0));
    rig.runFor(5_000);
    rig.cutLinks();
    rig.runFor(5_000);

    assertThat(OtherCopies.end(rig.disk.afterPowerCut())).isEqualTo(150);
  }

  @Test
  void itDoesNotBuildOnRecordsThatAreNotSaved() throws IOException {
    UnitRig rig = restored(true);
    rig.scripts.forEach(script -> script.signers = List.of(0, 1, 2));
    rig.runFor(20_000);
    assertThat(rig.node.isBehind()).isTrue();
    assertThat(rig.entry().size()).isEqualTo(100);
  }

  @Test
  void receiptsForTheOldBranchDoNotSaveTheNewOne() throws IOException {
    UnitRig rig = restored(true);
    Entry old = hubs.branches.getFirst().head().entry();
    rig.scripts.forEach(script -> script.signers = List.of());
    rig.runUntil(rig.node::isBehind);
    rig.append(Records.of("new", 50, 0));
    rig.runFor(100);
    rig.deliver(ScriptedHubs.receipts(old, List.of(0, 1, 2, 3, 4)));

    assertThat(rig.node.progress()).extracting("queued", "saved").containsExactly(150L, 100L);
  }

  @Test
  void afterAPowerCutAtAnyStepAResendIsNoFork() throws IOException {
    boolean cut = true;
    for (long call = 0; cut; call++) {
      ScriptedHubs fresh = new ScriptedHubs();
      MemoryDisk disk = new MemoryDisk(call);
      UnitRig before = new UnitRig(fresh, disk);
      disk.dieAtCall(disk.calls() + call);
      long queued = 0;
      try {
        for (int i = 0; i < 4; i++, queued += 2) {
          before.append(Records.of("before" + i, 2, 20_000));
          before.runFor(100);
        }
        cut = false;
      } catch (UncheckedIOException powerCut) {
        assertThat(powerCut).hasMessageContaining("Input/output error");
      }

      UnitRig after = new UnitRig(fresh, disk.afterPowerCut());
      after.append(NEW);
      after.runUntilSaved();
      assertThat(after.entry().size() - NEW.size()).isIn(queued, queued + 2);
      assertThat(fresh.branches).hasSize(1);
      assertThat(OtherCopies.end(after.disk)).isZero();
      assertThat(fresh.holds(after.entry())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsSettledOnlyAtTheEndOfItsSavedLog(boolean savedBeforeBackup) throws IOException {
    UnitRig rig = restored(savedBeforeBackup);

    assertThat(rig.settle()).isNull();
    assertThat(rig.entry().size()).isEqualTo(150);
  }

  @Test
  void silenceSettlesNothing() throws IOException {
    UnitRig rig = restored(true);
    rig.scripts.forEach(script -> script.down = true);

    assertThat(rig.settle()).contains("no hub has shown that it is current");
  }

  @Test
  void aHubThatIsBehindSettlesNothingAndIsLeftForACurrentOne() throws IOException {
    UnitRig rig = restored(true);
    rig.scripts.forEach(script -> script.behind = true);
    assertThat(rig.settle()).contains("no hub has shown that it is current");

    rig.scripts.get(2).behind = false;
    assertThat(rig.settle()).isNull();
    assertThat(rig.entry().size()).isEqualTo(150);
  }

  @Test
  void itIsNotSettledWhileItCannotMoveUp() throws IOException {
    UnitRig rig = restored(true);
    rig.scripts.forEach(script -> script.signers = List.of(0, 1, 2));

    assertThat(rig.settle()).contains("a hub holds 150 of its records");
  }

  @Test
  void receiptsFromBeforeTheAttemptDoNotSettleIt() throws IOException {
    UnitRig rig = new UnitRig();
    rig.saveOne();
    rig.scripts.forEach(script -> script.signers = List.of(0));
    assertThat(rig.settle()).contains("too few hubs hold");

    rig.scripts.forEach(script -> script.signers = List.of(0, 1, 2, 3));
    assertThat(rig.settle()).isNull();
  }

  @Test
  void itGoesOnFromTheBranchThatWasWrittenLastAndNotTheLongest() throws IOException {
    UnitRig second = restored(true);
    MemoryDisk backup = second.disk.afterPowerCut();
    second.nowMillis = 3_600_000;
    second.append(NEW);
    second.runUntilSaved();

    UnitRig third = new UnitRig(hubs, backup);
    assertThat(third.settle()).isNull();
    assertThat(third.entry()).isEqualTo(second.entry());
  }

  @Test
  void aFillPassesOverWhatARestoreSkipped() throws IOException {
    UnitRig rig = restored(true);
    rig.settle();
    rig.append(NEW);
    rig.runUntilSaved();
    rig.sent.clear();

    rig.deliver(new HubMessage.Fill(90, 153));
    rig.runFor(1_000);

    assertThat(rig.appends()).extracting(append -> append.run().start()).containsExactly(90L, 150L);
  }

  private UnitRig restored(boolean savedBeforeBackup) throws IOException {
    UnitRig device = new UnitRig(hubs, new MemoryDisk(1));
    device.append(Records.of("a", 100, 0));
    if (savedBeforeBackup) {
      device.runUntilSaved();
      device.outbox.sync();
    }
    MemoryDisk backup = device.disk.afterPowerCut();
    device.append(Records.of("b", 50, 0));
    device.runUntilSaved();
    return new UnitRig(hubs, backup);
  }

  private List<Integer> sizes() {
    return hubs.branches.stream().map(branch -> branch.records().size()).toList();
  }
}
