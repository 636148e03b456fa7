package muster.hub.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.NewestHeads;
import muster.protocol.intake.Outcome;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** What a hub does with runs that come early, or with a bad signature. */
class IntakeTest {
  private static final ClusterPlan PLAN =
      ClusterPlan.of(ClusterPlan.loopback(1, 1), 4, 0, 0).withSecret(Hash.ZERO, 0);
  private static final FieldRecord SMALL = record(10);

  private final Turn turn = new Turn(new Moment(0, 0));
  private final LogsOnDisk onDisk;
  private final Intake intake;

  IntakeTest() throws IOException {
    Store store = Store.open(new MemoryDisk(1), StoreLimits.SMALL);
    Run roster = PLAN.signedRoster();
    store.append(null, 0, roster.records(), roster.seal(), roster.head().root());
    onDisk = new LogsOnDisk(store, store.mark(), null, _ -> {});
    intake = new Intake(store, onDisk, turn);
  }

  @Test
  void earlyRunsJoinTheLogAsFarAsTheyReach() {
    for (int start : new int[] {5, 2, 1, 2, 3}) {
      intake.push(run(0, start, SMALL));
    }
    assertThat(onDisk.writtenSize(id(0))).isZero();

    intake.push(run(0, 0, SMALL));

    assertThat(onDisk.writtenSize(id(0))).isEqualTo(4);
    assertThat(intake.parked(id(0))).containsExactly(new Intake.Span(5, 6));
  }

  @Test
  void onceAnEarlyRunProvesSpoiledTheOthersArePulledToo() {
    Run good = run(0, 1, SMALL);
    intake.push(new Run(1, good.before(), List.of(record(11)), good.seal()));
    intake.push(run(0, 2, SMALL));
    assertThat(intake.parked(id(0))).containsExactly(new Intake.Span(1, 3));

    intake.push(run(0, 0, SMALL));

    assertThat(intake.parked(id(0))).isEmpty();
    intake.take(good);
    assertThat(onDisk.writtenSize(id(0))).isEqualTo(3);
  }

  @Test
  void onALongPathAnEarlyRunWaitsForMinutes() {
    intake.push(run(0, 1, SMALL));
    turn.begin(new Moment(60_000_000_000L, 60_000));

    intake.expire(4_000);
    assertThat(intake.parked(id(0))).hasSize(1);
    intake.expire(100);
    assertThat(intake.parked(id(0))).isEmpty();
  }

  @Test
  void onlyRecordsThatTheReplicaHadCountAsRepeated() {
    intake.push(run(0, 0, SMALL));
    intake.push(run(0, 1, SMALL));
    assertThat(intake.repeatedBytes()).isZero();

    intake.push(run(0, 1, SMALL));
    intake.take(run(0, 0, SMALL));

    assertThat(intake.repeatedBytes()).isEqualTo(2L * SMALL.encodedSize());
  }

  @Test
  void bundlesThatWaitTogetherNeedOnlyEachUnitsNewestHead() {
    List<Bundle> waiting =
        List.of(
            bundle(0, run(0, 0, SMALL), run(1, 0, SMALL)),
            bundle(0, run(0, 1, SMALL), run(1, 2, SMALL)),
            bundle(0, run(0, 2, SMALL)),
            bundle(1, run(0, 3, SMALL)));

    List<Bundle> joined = NewestHeads.join(waiting);
    List<Run> runs = joined.stream().flatMap(bundle -> bundle.runs().stream()).toList();
    runs.forEach(intake::push);

    assertThat(runs.stream().map(run -> run.records().size())).containsExactly(0, 1, 0, 1, 3, 1);
    assertThat(joined.stream().map(Bundle::entries))
        .isEqualTo(waiting.stream().map(Bundle::entries).toList());
    assertThat(onDisk.writtenSize(id(0))).isEqualTo(4);
    assertThat(intake.parked(id(0))).isEmpty();
  }

  @Test
  void aCheckedSignatureVouchesForNoOtherHead() {
    Run first = run(0, 0, SMALL);
    assertThat(intake.take(first)).isEqualTo(Outcome.ADDED);
    Run second = run(0, 1, SMALL);
    Head forged = new Head(id(0), 2, second.head().root(), 0, first.head().signature());

    Outcome outcome = intake.accept(new Run(1, second.before(), second.records(), Seal.of(forged)));

    assertThat(outcome).isEqualTo(Outcome.UNSIGNED);
  }

  @Test
  void aChangeThatComesAsManyRunsSharesTheUnitsBeforeIt() {
    Roster before = onDisk.roster();
    Roster longer = before;
    List<Run> runs = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      FieldRecord record = new RosterChange.SetMaxAge(5_000 + i).toRecord(0);
      longer = longer.apply(record);
      Head head = Head.sign(before.cluster(), PLAN.keyOf(ClusterPlan.AUTHORITY), longer.entry(), 0);
      runs.add(new Run(longer.size() - 1, null, List.of(record), Seal.of(head)));
    }

    runs.forEach(intake::take);
    onDisk.synced(intake.mark());

    assertThat(onDisk.roster()).isEqualTo(longer);
    assertThat(onDisk.roster().units().getFirst()).isSameAs(before.units().getFirst());
  }

  /** One more record of a log that has nothing but copies of it. */
  private Run run(int unit, int start, FieldRecord record) {
    Peaks before = Peaks.EMPTY.appendAll(Collections.nCopies(start, record.leafHash()));
    Entry entry = Entry.of(id(unit), before.append(record.leafHash()));
    Head head = Head.sign(onDisk.roster().cluster(), PLAN.keyOf("u" + unit), entry, 0);
    return new Run(start, before, List.of(record), Seal.of(head));
  }

  private static Bundle bundle(int origin, Run... runs) {
    return new Bundle(origin, 1, List.of(runs), List.of(), List.of());
  }

  private long id(int unit) {
    return onDisk.roster().units().get(unit).id();
  }

  private static FieldRecord record(int blobBytes) {
    byte[] value = {'1'};
    return FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), value, new byte[blobBytes]);
  }
}
