package muster.hub.intake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.folder.ClusterPlan;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.Outcome;
import muster.protocol.node.Turn;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** Runs that a hub has accepted beyond a gap, on a real store. */
class KeptRunsTest {
  private static final ClusterPlan PLAN =
      ClusterPlan.of(ClusterPlan.loopback(1, 1), 1, 0, 0).withSecret(Hash.ZERO, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<FieldRecord> log = new ArrayList<>();
  private final List<Peaks> peaks = new ArrayList<>(List.of(Peaks.EMPTY));
  private MemoryDisk disk = new MemoryDisk(1);
  private Store store = Store.open(disk, StoreLimits.DEFAULT);
  private LogsOnDisk onDisk;
  private Intake intake;

  KeptRunsTest() throws IOException {
    Run roster = PLAN.signedRoster();
    store.append(null, 0, roster.records(), roster.seal(), roster.head().root());
    restart();
  }

  @Test
  void manyRunsTakeLittleMemoryAndJoinTheLogInSlicesThroughPowerCuts() throws IOException {
    write(2_000, 5_000);
    for (int from = 1; from < 2_000; from++) {
      // Every third overlaps the one before, as when a unit sends again.
      accept(from % 3 == 0 ? from - 1 : from, from + 1);
    }
    assertThat(store.notes().values().stream().mapToInt(Bytes::length).sum()).isLessThan(1_000);
    assertThat(intake.wastedMicros()).isZero();
    store.checkpoint();
    restart();

    intake.push(run(0, 1));
    assertThat(onDisk.writtenSize(unit())).isBetween(2L, 500L);
    restart();
    joinAll();

    assertThat(LogsOnDisk.readAll(onDisk.written(unit()).getFirst()).equals(log)).isTrue();
    assertThat(store.notes()).isEmpty();
  }

  @Test
  void runsThatAreNotYetSyncedJoinToo() {
    write(4, 10);
    accept(3, 4);
    accept(1, 2);
    accept(2, 3);
    assertThat(intake.gapBefore(run(3, 4).head().entry())).isEqualTo(new Intake.Span(0, 1));

    intake.push(run(0, 1));

    assertThat(onDisk.writtenSize(unit())).isEqualTo(4);
    assertThat(intake.keptBytes()).isZero();
  }

  @Test
  void aUnitThatKeepsComingBackIsNeverRefusedButOneThatGoesBackwardsIs() {
    write(300, 10);
    for (int from = 100; from < 300; from += 2) {
      accept(from, from + 1);
    }
    assertThat(intake.kept(unit())).hasSize(16);

    assertThat(intake.accept(run(50, 51))).isNull();
    assertThat(intake.kept(unit())).hasSize(16);
  }

  @Test
  void aRottenRunIsGivenUpAndTakenAgain() throws IOException {
    write(4, 100);
    for (int from = 1; from < 4; from++) {
      accept(from, from + 1);
    }
    sync();
    store.checkpoint();
    String segment = disk.list().getFirst();
    String bytes = new String(disk.readAll(segment), ISO_8859_1);
    disk.rot(segment, bytes.indexOf(new String(log.get(2).blob(), ISO_8859_1)));
    restart();

    intake.push(run(0, 1));

    assertThat(onDisk.writtenSize(unit())).isEqualTo(2);
    assertThat(intake.gapBefore(run(3, 4).head().entry())).isEqualTo(new Intake.Span(2, 4));
    assertThat(intake.accept(run(2, 4))).isEqualTo(Outcome.ADDED);
  }

  @Test
  void theNotesInWhichTheFirstReleaseKeptRunsAreTakenOver() throws IOException {
    write(60, 10);
    for (int from = 1; from < 60; from += 2) {
      Run run = run(from, from + 1);
      Encoder note = new Encoder().u8(1);
      run.write(note);
      String name = "gap/" + unit() + "/" + from + "/" + run.head().root().hex();
      store.putNote(name, Bytes.of(note.toByteArray()));
    }
    restart();
    restart();
    assertThat(store.notes().keySet()).noneMatch(name -> name.startsWith("gap/"));

    for (int from = 0; from < 60; from += 2) {
      intake.push(run(from, from + 1));
    }

    assertThat(onDisk.writtenSize(unit())).isEqualTo(60);
  }

  private void accept(int from, int to) {
    assertThat(intake.accept(run(from, to))).isEqualTo(Outcome.GAP);
  }

  private void joinAll() {
    for (int slice = 0; slice < 100; slice++) {
      sync();
      intake.resume();
    }
  }

  private void sync() {
    while (store.commit()) {
      store.maintain();
    }
  }

  private void restart() throws IOException {
    sync();
    disk = disk.afterPowerCut();
    store = Store.open(disk, StoreLimits.DEFAULT);
    onDisk = new LogsOnDisk(store, store.mark(), null, _ -> {});
    intake = new Intake(store, onDisk, new Turn(new Moment(0, 0)));
  }

  private void write(int records, int blobBytes) {
    for (int i = 0; i < records; i++) {
      byte[] blob = new byte[blobBytes];
      random.nextBytes(blob);
      log.add(FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, blob));
      peaks.add(peaks.getLast().append(log.getLast().leafHash()));
    }
  }

  private Run run(int from, int to) {
    Entry entry = Entry.of(unit(), peaks.get(to));
    Head head = Head.sign(onDisk.roster().cluster(), PLAN.keyOf("u0"), entry, 0);
    return new Run(from, peaks.get(from), log.subList(from, to), Seal.of(head));
  }

  private long unit() {
    return onDisk.roster().units().getFirst().id();
  }
}
