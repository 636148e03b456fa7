package muster.hub.intake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.Outcome;
import muster.protocol.node.Turn;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/**
 * Version 2 records get into a hub only after the level, and 0.3 then gets into its store no more.
 */
class ReleaseGateTest {
  private static final ClusterPlan PLAN =
      ClusterPlan.of(ClusterPlan.loopback(1, 1), 1, 0, 0)
          .withSecret(Hash.ZERO, 0)
          .withRelease(ReleaseLevel.V0_3);
  private static final Roster BEFORE = Roster.of(PLAN.signedRoster().records());
  private static final long UNIT = BEFORE.units().getFirst().id();
  private static final FieldRecord OLD =
      FieldRecord.of("k", "k", Op.ADD, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
  private static final FieldRecord NEW = OLD.withVersion(2);

  private final MemoryDisk disk = new MemoryDisk(1);
  private final Store store = Store.open(disk, StoreLimits.SMALL);
  private final LogsOnDisk onDisk;
  private final Intake intake;

  ReleaseGateTest() throws IOException {
    Run roster = PLAN.signedRoster();
    store.append(null, 0, roster.records(), roster.seal(), roster.head().root());
    onDisk = new LogsOnDisk(store, store.mark(), null, _ -> {});
    intake = new Intake(store, onDisk, new Turn(new Moment(0, 0)));
    intake.accept(runOf(0, OLD));
  }

  @Test
  void noWayInTakesAVersion2RecordBeforeTheLevel() {
    Run next = runOf(1, OLD, NEW);
    Run beyondAGap = runOf(2, OLD, OLD, NEW);

    for (Run run : List.of(next, beyondAGap)) {
      intake.push(run);
      intake.pushOld(run);
      assertThat(intake.accept(run)).isEqualTo(Outcome.TOO_NEW);
      assertThat(intake.take(run)).isEqualTo(Outcome.TOO_NEW);
    }

    assertThat(onDisk.writtenSize(UNIT)).isOne();
    assertThat(intake.parked(UNIT)).isEmpty();
  }

  @Test
  void theSameRunIsTakenOnceAnyBranchOfTheRosterHasTheLevel() {
    assertThat(intake.accept(runOf(1, OLD, NEW))).isEqualTo(Outcome.TOO_NEW);
    sign(new RosterChange.SetMaxAge(1_000));
    sign(new RosterChange.SetRelease(ReleaseLevel.V0_4));

    assertThat(intake.accept(runOf(1, OLD, NEW))).isEqualTo(Outcome.ADDED);
  }

  @Test
  void batchesHaveTheVersionThatShutsOutTheOldReleaseFromTheLevelOnAndForGood() throws IOException {
    store.commitAll();
    assertThat(lastBatchVersion()).isEqualTo(2);

    sign(new RosterChange.SetRelease(ReleaseLevel.V0_4));
    store.close();
    assertThat(lastBatchVersion()).isEqualTo(3);

    try (Store again = Store.open(disk, StoreLimits.SMALL)) {
      again.clearUnsure();
    }
    assertThat(lastBatchVersion()).isEqualTo(3);
  }

  /** The byte after the last header's magic letters. */
  private int lastBatchVersion() throws IOException {
    String segment = new String(disk.readAll("0000000000000000.seg"), ISO_8859_1);
    return segment.charAt(segment.lastIndexOf("MSB") + 3);
  }

  /** Each such change starts a branch of its own. */
  private void sign(RosterChange change) {
    FieldRecord record = change.toRecord(0);
    Entry entry = BEFORE.apply(record).entry();
    Head head = Head.sign(BEFORE.cluster(), PLAN.keyOf(ClusterPlan.AUTHORITY), entry, 0);
    Run run = new Run(BEFORE.size(), null, List.of(record), Seal.of(head));
    assertThat(intake.take(run)).isEqualTo(Outcome.ADDED);
  }

  private static Run runOf(int start, FieldRecord... whole) {
    List<FieldRecord> log = List.of(whole);
    List<Hash> leaves = FieldRecord.leafHashes(log);
    Entry entry = Entry.of(UNIT, Peaks.EMPTY.appendAll(leaves));
    Head head = Head.sign(BEFORE.cluster(), PLAN.keyOf("u0"), entry, 0);
    Peaks before = Peaks.EMPTY.appendAll(leaves.subList(0, start));
    return new Run(start, before, log.subList(start, log.size()), Seal.of(head));
  }
}
