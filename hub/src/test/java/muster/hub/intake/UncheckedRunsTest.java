package muster.hub.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SignatureMemo;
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
import muster.protocol.intake.CheckPlan;
import muster.protocol.intake.HeadChecks;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.Outcome;
import muster.protocol.intake.WorkShare;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** The rules of {@code LazyCheckModel}, on the real intake and store. */
class UncheckedRunsTest {
  private static final ClusterPlan PLAN = ClusterPlan.of(ClusterPlan.loopback(1, 1), 1, 0, 0);
  private static final Roster ROSTER = Roster.of(PLAN.signedRoster().records());
  private static final long UNIT = ROSTER.units().getFirst().id();

  private final List<String> losses = new ArrayList<>();
  private MemoryDisk disk;
  private Store store;
  private Turn turn;
  private LogsOnDisk onDisk;
  private Intake intake;
  private HeadChecks checks;

  UncheckedRunsTest() throws IOException {
    begin(1);
  }

  @Test
  void oneCheckDoesForManyRunsWhichAreListedButNotShownUntilThen() {
    pushAndSync(valid(1, 2), valid(2, 4), valid(4, 5));

    assertThat(List.of(shown(), listed())).containsExactly(1L, 5L);
    assertThat(onDisk.hasWritten(valid(1, 2).head().entry())).isFalse();
    assertThat(checkRound()).containsExactly(valid(4, 5).head());
    assertThat(shown()).isEqualTo(5);
  }

  @Test
  void onlyTheVeryHeadThatIsSyncedCanBeSignedFor() {
    pushAndSync(spoiled(1, 2), valid(2, 4));
    intake.push(valid(4, 5));

    assertThat(List.of(valid(1, 2), spoiled(1, 2), valid(2, 3), valid(2, 4), valid(4, 5)))
        .extracting(run -> onDisk.hasSyncedUnchecked(run.head()))
        .containsExactly(false, true, false, true, false);
  }

  @Test
  void aSpoiledHeadThatALaterOneCoversNeverReachesAProof() {
    pushAndSync(spoiled(1, 2), valid(2, 3));

    checkRound();

    assertThat(onDisk.holdings().branches(UNIT).getFirst().sealFrom(2))
        .isEqualTo(valid(2, 3).seal());
  }

  @Test
  void aBadHeadCutsTheLogBackToTheNewestValidOneAndLaterBundlesAreCheckedFirst() {
    pushAndSync(valid(1, 2), valid(2, 3), spoiled(3, 4), forged(4, 9));

    checkRound();

    assertThat(List.of(shown(), listed(), onDisk.writtenSize(UNIT))).containsOnly(3L);
    assertThat(checks.pollCutBack()).isTrue();
    checks.arrived(bundle(valid(3, 4)), new WorkShare(1, turn));
    checks.arrived(bundle(valid(4, 5)), new WorkShare(1, turn));
    assertThat(onDisk.writtenSize(UNIT)).isEqualTo(3);
    assertThat(checkRound()).containsExactly(valid(4, 5).head());
    pushAndSync(spoiled(5, 6));
    assertThat(List.of(shown(), listed())).containsOnly(5L);
  }

  @Test
  void recordsThatWerePlantedUnderABadHeadAreStoredAgainUnderTheirOwn() {
    pushAndSync(spoiled(1, 3));

    assertThat(intake.accept(valid(1, 3))).isEqualTo(Outcome.ADDED);

    assertThat(store.branches(UNIT)).extracting(Branch::seal).containsExactly(valid(1, 3).seal());
  }

  @Test
  void aStartFindsTheNewestValidHeadBehindACheckpoint() throws IOException {
    pushAndSync(valid(1, 3));
    for (int start = 3; start < 200; start++) {
      pushAndSync(spoiled(start, start + 1));
    }
    store.checkpoint();

    restart();
    restart();
    sync();
    restart();

    assertThat(store.branches(UNIT)).extracting(Branch::seal).containsExactly(valid(1, 3).seal());
    assertThat(losses).isEmpty();
  }

  @Test
  void aStartThatCannotReadTheNewestValidHeadCountsAsALoss() throws IOException {
    pushAndSync(valid(1, 3));
    pushAndSync(spoiled(3, 4));
    store.checkpoint();
    disk.rot(valid(1, 3).head().signature().toArray());

    restart();

    assertThat(shown()).isEqualTo(1);
    assertThat(losses).hasSize(1);
  }

  @Test
  void aLogThatWasIdleOrHasGivenUpDamageTakesNothingUnchecked() {
    turn.begin(new Moment(61_000_000_000L, 0));
    pushAndSync(spoiled(1, 2));
    assertThat(listed()).isEqualTo(1);

    pushAndSync(valid(1, 4));
    onDisk.forget(new Damage(UNIT, 0, 2, 4));
    pushAndSync(spoiled(2, 3));

    assertThat(listed()).isEqualTo(2);
  }

  @Test
  void aStoredHeadThatDiffersOnlyInItsSignatureDoesNotStandForTheTrueOne() {
    Head head = valid(1, 2).head();
    Head noisy = new Head(UNIT, 2, head.root(), 0, Signature.of(new byte[Signature.BYTES]));

    pushAndSync(new Run(1, null, records(1, 2), Seal.of(noisy)));

    assertThat(List.of(noisy, head)).map(onDisk::hasSyncedUnchecked).containsExactly(true, false);
  }

  @Test
  void runsThatAreCutOffBeforeTheirSyncAreNeverListed() {
    intake.push(valid(1, 2));
    intake.push(forged(2, 9));
    store.commitAll();
    long forgedMark = store.mark();
    checkRound();
    intake.push(valid(2, 3));

    onDisk.synced(forgedMark);

    assertThat(List.of(shown(), listed())).containsOnly(2L);
  }

  @Test
  void uncheckedRunsStayListedAcrossAChangeOfTheRoster() {
    pushAndSync(valid(1, 3));
    assertThat(listed()).isEqualTo(3);
    Roster next = ROSTER.applyAll(List.of(new RosterChange.SetMaxAge(60_000).toRecord(0)));
    Head head = Head.sign(ROSTER.cluster(), PLAN.keyOf(ClusterPlan.AUTHORITY), next.entry(), 0);

    pushAndSync(new Run(0, null, next.records(), Seal.of(head)));

    assertThat(onDisk.stored().roster().entry()).isEqualTo(next.entry());
    assertThat(List.of(shown(), listed())).containsExactly(1L, 3L);
  }

  @Test
  void aRunThatWaitsBeyondAGapKeepsNothingOfItsBundle() {
    byte[] frame = Wire.encode(bundle(valid(2, 3)));
    ((Bundle) Wire.decode(frame)).runs().forEach(intake::push);
    Arrays.fill(frame, (byte) 0);

    pushAndSync(valid(1, 2));

    assertThat(listed()).isEqualTo(3);
  }

  @Test
  void aRunThatFailsItsRootLeavesThePeaksFitForTheTrueOne() {
    pushAndSync(valid(1, 2), new Run(2, null, records(7, 9), valid(2, 4).seal()), valid(2, 4));

    assertThat(List.of(shown(), listed())).containsExactly(2L, 4L);
  }

  @Test
  void whenNoRoundEndsTheUncheckedRunsStayBounded() {
    Peaks peaks = store.branches(UNIT).getFirst().peaks();
    Signature noise = Signature.of(new byte[Signature.BYTES]);
    for (int size = 1; size < 25_000 && onDisk.writtenSize(UNIT) == size; size++) {
      List<FieldRecord> next = records(size, size + 1);
      peaks = peaks.append(next.getFirst().leafHash());
      intake.push(
          new Run(size, null, next, Seal.of(new Head(UNIT, size + 1, peaks.root(), 0, noise))));
    }

    assertThat(onDisk.writtenSize(UNIT)).isEqualTo(1);
  }

  @Test
  void noOrderOfRunsChecksAndPowerCutsLosesAHeadThatWasSignedFor() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SignatureMemo.during(() -> walk(random));
    }
  }

  private long walk(SplittableRandom random) {
    long signedFor = 0;
    try {
      begin(random.nextLong());
      for (int step = 0; step < 60; step++) {
        step(random);
        for (int size = (int) signedFor + 1; size <= onDisk.writtenSize(UNIT); size++) {
          Head head = valid(size, size).head();
          if (onDisk.hasSyncedUnchecked(head) || onDisk.holdings().holds(head.entry())) {
            signedFor = size;
          }
        }
        Entry owed = valid((int) signedFor, (int) signedFor).head().entry();
        assertThat(intake.listing().listed().holds(owed)).isTrue();
        assertThat(onDisk.holdings().branches(UNIT)).allMatch(UncheckedRunsTest::isSigned);
        assertThat(onDisk.written(UNIT)).allMatch(UncheckedRunsTest::isSigned);
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    checks.settleAll();
    sync();
    assertThat(shown()).isGreaterThanOrEqualTo(signedFor);
    assertThat(losses).isEmpty();
    return signedFor;
  }

  private void step(SplittableRandom random) throws IOException {
    int start = (int) Math.max(1, onDisk.writtenSize(UNIT) + random.nextInt(-4, 5) / 4);
    int end = start + random.nextInt(1, 3);
    switch (random.nextInt(14)) {
      case 0, 1, 2, 3 -> intake.push(valid(start, end));
      case 4 -> intake.push(spoiled(start, end));
      case 5 -> intake.push(forged(start, end));
      case 6 -> intake.take(valid(start, end));
      case 7, 8, 9 -> sync();
      case 10 -> checks.begin();
      case 11 -> checks.finish();
      case 12 -> store.checkpoint();
      default -> {
        disk.dieAtCall(disk.calls() + random.nextInt(4));
        store.commit();
        restart();
      }
    }
  }

  /** Starts on a new disk, with one record of the log, which has been checked. */
  private void begin(long seed) throws IOException {
    disk = new MemoryDisk(seed);
    store = Store.open(disk, StoreLimits.SMALL);
    Run roster = PLAN.signedRoster();
    store.append(null, 0, roster.records(), roster.seal(), roster.head().root());
    store.commit();
    restart();
    pushAndSync(valid(0, 1));
  }

  private void restart() throws IOException {
    disk = disk.afterPowerCut();
    store = Store.open(disk, StoreLimits.SMALL);
    turn = new Turn(new Moment(0, 0));
    onDisk = new LogsOnDisk(store, store.mark(), null, losses::add);
    intake = new Intake(store, onDisk, turn);
    checks =
        new HeadChecks(
            onDisk,
            intake,
            new CheckPlan(onDisk, List::of, () -> 0, turn),
            (bundle, _) -> bundle.runs().forEach(intake::push),
            turn);
  }

  private void pushAndSync(Run... runs) {
    List.of(runs).forEach(intake::push);
    sync();
  }

  private void sync() {
    while (store.commit()) {
      onDisk.synced(store.status().syncedMark());
    }
  }

  /** Returns the heads that were given to another thread. */
  private List<Head> checkRound() {
    checks.begin();
    List<Head> heads = ((Effect.Check) turn.end().getLast()).heads();
    checks.finish();
    return heads;
  }

  private long shown() {
    return onDisk.holdings().sizeAt(1);
  }

  private long listed() {
    return intake.listing().listed().sizeAt(1);
  }

  private static boolean isSigned(Branch branch) {
    return ROSTER.signed(branch.seal().head());
  }

  private static Run valid(int start, int end) {
    return run(start, end, 0, 0);
  }

  private static Run spoiled(int start, int end) {
    return run(start, end, 0, 1);
  }

  private static Run forged(int start, int end) {
    return run(start, end, 1_000, 1);
  }

  /** True records are numbered by their positions, and a valid head has the time 0. */
  private static Run run(int start, int end, int offset, long timeMillis) {
    Peaks before = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records(0, start)));
    List<FieldRecord> records = records(start + offset, end + offset);
    Entry entry = Entry.of(UNIT, before.appendAll(FieldRecord.leafHashes(records)));
    Head signed = Head.sign(ROSTER.cluster(), PLAN.keyOf("u0"), entry, 0);
    Head head = new Head(UNIT, end, entry.root(), timeMillis, signed.signature());
    return new Run(start, before, records, Seal.of(head));
  }

  private static List<FieldRecord> records(int from, int to) {
    List<FieldRecord> records = new ArrayList<>();
    for (int time = from; time < to; time++) {
      byte[] value = {'1'};
      records.add(FieldRecord.of("kind", "key", Op.LOG, time, "", List.of(), value, new byte[0]));
    }
    return records;
  }

  private static Bundle bundle(Run run) {
    return new Bundle(0, 1, List.of(run), List.of(), List.of());
  }
}
