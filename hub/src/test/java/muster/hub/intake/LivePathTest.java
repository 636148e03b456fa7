package muster.hub.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.disk.DiskFile;
import muster.io.folder.ClusterPlan;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.intake.CheckPlan;
import muster.protocol.intake.HeadChecks;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.WorkShare;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.view.Echo;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.Statement;
import muster.protocol.view.WitnessLog;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** Pushed runs, from a bundle's bytes to the store's files, against two other ways there. */
class LivePathTest {
  private static final ClusterPlan PLAN =
      ClusterPlan.of(ClusterPlan.loopback(1, 1), 70, 0, 0)
          .withSecret(Hash.ZERO, 0)
          .withRelease(ReleaseLevel.V0_3);
  private static final Roster ROSTER = Roster.of(PLAN.signedRoster().records());

  @Test
  void pushedRunsLeaveTheSameFilesAsRunsThatAreCheckedAndSplicedOneByOne() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Authors authors = new Authors(random);
    OneHub pushed = new OneHub();
    OneHub spliced = new OneHub();
    for (int step = 0; step < 3_000; step++) {
      Run run = authors.next();
      pushed.push(run);
      spliced.intake.take(run);
      switch (random.nextInt(40)) {
        case 0, 1, 2, 3 -> List.of(pushed, spliced).forEach(OneHub::sync);
        case 4 -> pushed.checks.begin();
        case 5 -> pushed.checks.finish();
        default -> {}
      }
      assertThat(pushed.onDisk.stored().frontier()).isEqualTo(spliced.onDisk.stored().frontier());
    }
    assertThat(pushed.closeAndHashFiles()).isEqualTo(spliced.closeAndHashFiles());
    assertThat(pushed.onDisk.holdings().frontier()).isEqualTo(spliced.onDisk.holdings().frontier());
  }

  /** The digest is what the intake and the store of 41d5450c gave for these same steps. */
  @Test
  void amongBadHeadsGapsRepeatsAndForksItStoresListsAndShowsWhatTheEarlierPathDid()
      throws IOException {
    Encoder seen = new Encoder();
    for (int seed = 0; seed < 12; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Authors authors = new Authors(random);
      OneHub hub = new OneHub();
      for (int step = 0; step < 600; step++) {
        disturb(hub, authors, random);
        hub.describe(authors.recent().head(), seen);
      }
      seen.hash(hub.closeAndHashFiles());
    }
    assertThat(Hash.of(seen).hex())
        .isEqualTo("588f9fb4060126f84f0a1bfaf84abeeef9a3017c438054efe038eddef8322379");
  }

  @Test
  void betweenTheRoundsOfABusyHubAnAskHasItsOwnLogCheckedAndAWaitingReadAll() throws IOException {
    Authors authors = new Authors(new SplittableRandom(1));
    OneHub hub = new OneHub();
    hub.checks.begin();
    hub.checks.finish();
    hub.pushMany(authors);
    Entry asked = hub.onDisk.stored().entriesAt(1).getFirst();
    Entry other = hub.onDisk.stored().entriesAt(2).getFirst();

    hub.checks.arrived(
        new Bundle(0, 1, List.of(), List.of(asked), List.of()), new WorkShare(1, hub.turn));
    assertThat(List.of(hub.shownAt(0), hub.shownAt(5))).containsOnly(asked.size());

    assertThat(List.of(asked, other))
        .map(hub.onDisk.holdings()::holds)
        .containsExactly(true, false);
    assertThat(hub.checks.dueAtMillis()).isEqualTo(250);
    hub.plan.setWaiting(true, false);
    assertThat(hub.checks.dueAtMillis()).isEqualTo(10);
  }

  @Test
  void aFreshReadGetsOneWholeRoundAndThenOnlyWhatItsWitnessesList() throws IOException {
    Authors authors = new Authors(new SplittableRandom(1));
    OneHub hub = new OneHub();
    hub.checks.begin();
    hub.checks.finish();
    Sizes early = hub.pushMany(authors);
    hub.shownAt(20);
    // The reader begins to wait before the loop has word of its read.
    hub.plan.setWaiting(true, false);
    assertThat(hub.shownAt(20)).isLessThan(early.get(1));
    hub.plan.freshRead(0, 0, 40);

    assertThat(hub.shownAt(39)).isLessThan(early.get(1));
    assertThat(hub.shownAt(40)).isEqualTo(early.get(1));

    Sizes listed = hub.pushMany(authors);
    assertThat(hub.shownAt(60)).isEqualTo(early.get(1));
    hub.witnesses.add(new WitnessLog(List.of(inventory(listed))));
    assertThat(hub.shownAt(80)).isEqualTo(listed.get(1));

    Sizes later = hub.pushMany(authors);
    hub.witnesses.replaceAll(log -> log.with(inventory(later), 30_000));
    assertThat(hub.shownAt(200)).isEqualTo(listed.get(1));
    assertThat(hub.shownAt(289)).isEqualTo(listed.get(1));
    assertThat(hub.shownAt(290)).isEqualTo(later.get(1));
  }

  @Test
  void aConfirmationHasOnlyTheLogsThatItLacksChecked() throws IOException {
    OneHub hub = new OneHub();
    hub.checks.begin();
    hub.checks.finish();
    Sizes pushed = hub.pushMany(new Authors(new SplittableRandom(1)));

    hub.plan.await(ROSTER.units().get(1).id(), pushed.get(2));
    hub.plan.setWaiting(false, true);
    assertThat(hub.shownAt(10)).isLessThan(pushed.get(1));

    hub.plan.await(ROSTER.units().getFirst().id(), pushed.get(1));
    hub.plan.setWaiting(true, true);
    hub.plan.setWaiting(false, true);
    assertThat(hub.shownAt(20)).isEqualTo(pushed.get(1));
  }

  @Test
  void aLateReadGetsOnlyTheUsualWholeRoundsAndWhatItsWitnessesListAtOnce() throws IOException {
    Authors authors = new Authors(new SplittableRandom(1));
    OneHub hub = new OneHub();
    hub.plan.freshRead(0, 0, 80);
    hub.plan.setWaiting(true, false);
    Sizes first = hub.pushMany(authors);
    assertThat(hub.shownAt(240)).isEqualTo(first.get(1));

    Sizes second = hub.pushMany(authors);
    assertThat(hub.shownAt(489)).isEqualTo(first.get(1));
    assertThat(hub.shownAt(490)).isEqualTo(second.get(1));

    Sizes listed = hub.pushMany(authors);
    assertThat(hub.shownAt(500)).isEqualTo(second.get(1));
    hub.witnesses.add(new WitnessLog(List.of(inventory(listed))));
    assertThat(hub.shownAt(505)).isEqualTo(listed.get(1));
  }

  @Test
  void whileNoRoundEndsTheProtocolsThreadChecksOneHeadInSixteen() throws IOException {
    OneHub hub = new OneHub();
    assertThat(checkedOfSingleRecords(hub, 0, 24_577)).isEqualTo(1);

    assertThat(checkedOfSingleRecords(hub, 1, 16)).isEqualTo(1);
    assertThat(checkedOfSingleRecords(hub, 2, 20)).isEqualTo(17);
  }

  /** Pushes a unit's first records, each under its own head, and returns how many are checked. */
  private static long checkedOfSingleRecords(OneHub hub, int unit, int count) {
    long id = ROSTER.units().get(unit).id();
    SigningKey key = PLAN.keyOf("u" + unit);
    FieldRecord record =
        FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
    for (Peaks peaks = Peaks.EMPTY; peaks.size() < count; ) {
      peaks = peaks.append(record.leafHash());
      Head head = Head.sign(ROSTER.cluster(), key, Entry.of(id, peaks), 0);
      hub.push(new Run(peaks.size() - 1, null, List.of(record), Seal.of(head)));
    }
    return Branch.longest(hub.onDisk.written(id));
  }

  /** One that was made after the reads of these tests began. */
  private static ReceivedInventory inventory(Sizes sizes) {
    Hash none = Hash.ZERO;
    var fields = new Inventory.Fields(0, 1, 0, 0, none, 0, none, none, none, 0, none);
    Statement said =
        new Statement(Inventory.sign(none, PLAN.keyOf("h0"), fields), Standing.sound(ROSTER));
    Moment after = new Moment(21_000_000, 0);
    return new ReceivedInventory(
        said, sizes, Map.of(), new Echo(0, List.of(), 0, true), null, after, after);
  }

  private static void disturb(OneHub hub, Authors authors, SplittableRandom random) {
    Run run = authors.next();
    switch (random.nextInt(30)) {
      case 0 -> hub.push(spoiled(run));
      case 1 -> hub.push(authors.next());
      case 2 -> hub.push(authors.recent());
      case 3 -> hub.intake.take(authors.recent());
      case 4 -> hub.push(random.nextInt(8) == 0 ? authors.rivalOf(run) : run);
      case 5, 6, 7, 8 -> hub.sync();
      case 9 -> hub.checks.begin();
      case 10 -> hub.checks.finish();
      case 11 -> hub.waitOutWariness();
      default -> {}
    }
    hub.push(run);
  }

  private static Run spoiled(Run run) {
    Head head = run.head();
    Head bad = new Head(head.unit(), head.size(), head.root(), 1, head.signature());
    return new Run(run.start(), null, run.records(), Seal.of(bad));
  }

  /** The units, of which the first write far more than the last. */
  private static final class Authors {
    private final SplittableRandom random;
    private final Map<Long, Peaks> logs = new HashMap<>();
    private final List<Run> made = new ArrayList<>();

    Authors(SplittableRandom random) {
      this.random = random;
    }

    Run next() {
      List<UnitInfo> units = ROSTER.units();
      long unit = units.get((int) (units.size() * StrictMath.pow(random.nextDouble(), 4))).id();
      Run run = after(unit, logs.getOrDefault(unit, Peaks.EMPTY));
      logs.put(unit, run.subtrees().after(logs.getOrDefault(unit, Peaks.EMPTY)));
      made.add(run);
      return run;
    }

    Run recent() {
      return made.get(random.nextInt(Math.max(0, made.size() - 20), made.size()));
    }

    Run rivalOf(Run run) {
      return after(run.unit(), Objects.requireNonNull(run.before()));
    }

    private Run after(long unit, Peaks before) {
      List<FieldRecord> records = new ArrayList<>();
      for (int left = random.nextInt(20) == 0 ? 40 : random.nextInt(1, 3); left > 0; left--) {
        byte[] blob = new byte[random.nextInt(300)];
        random.nextBytes(blob);
        records.add(
            FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, blob));
      }
      Entry entry = Entry.of(unit, before.appendAll(FieldRecord.leafHashes(records)));
      String name = Objects.requireNonNull(ROSTER.unit(unit)).name();
      Head head = Head.sign(ROSTER.cluster(), PLAN.keyOf(name), entry, 0);
      return new Run(before.size(), before, records, Seal.of(head));
    }
  }

  private static final class OneHub {
    final MemoryDisk disk = new MemoryDisk(1);
    final Store store = Store.open(disk, StoreLimits.SMALL);
    final Turn turn = new Turn(new Moment(0, 0));
    final LogsOnDisk onDisk;
    final Intake intake;
    final List<WitnessLog> witnesses = new ArrayList<>();
    final CheckPlan plan;
    final HeadChecks checks;

    OneHub() throws IOException {
      Run roster = PLAN.signedRoster();
      store.append(null, 0, roster.records(), roster.seal(), roster.head().root());
      store.commit();
      onDisk = new LogsOnDisk(store, store.mark(), null, Assertions::fail);
      intake = new Intake(store, onDisk, turn);
      plan = new CheckPlan(onDisk, () -> witnesses, () -> 20_000, turn);
      checks = new HeadChecks(onDisk, intake, plan, (_, _) -> {}, turn);
    }

    void push(Run run) {
      byte[] frame = Wire.encode(new Bundle(0, 1, List.of(run), List.of(), List.of()));
      ((Bundle) Wire.decode(frame)).runs().forEach(intake::push);
    }

    void sync() {
      while (store.commit()) {
        onDisk.synced(store.status().syncedMark());
      }
    }

    /** Returns what is then stored. */
    Sizes pushMany(Authors authors) {
      for (int i = 0; i < 200; i++) {
        push(authors.next());
      }
      sync();
      return onDisk.stored().sizes();
    }

    /** How much of the first unit's log readers see, after any round that is due at that time. */
    long shownAt(long millis) {
      turn.begin(new Moment(millis * 1_000_000, 0));
      if (millis >= checks.dueAtMillis()) {
        checks.begin();
        checks.finish();
      }
      return onDisk.holdings().sizeAt(1);
    }

    void waitOutWariness() {
      if (checks.pollCutBack()) {
        turn.begin(new Moment(turn.now().monotonicNanos() + 601_000_000_000L, 0));
      }
    }

    /** What readers, inventories, donors and a receipt for this head would now be given. */
    void describe(Head head, Encoder out) {
      out.hash(onDisk.holdings().frontier().root());
      out.hash(intake.listing().listed().frontier().root());
      out.list(onDisk.written(head.unit()), (branch, to) -> branch.seal().write(to));
      out.varint(onDisk.writtenSize(head.unit())).varint(intake.logBytes().takenBy(head.unit()));
      out.bool(onDisk.hasSyncedUnchecked(head) || onDisk.holdings().holds(head.entry()));
    }

    Hash closeAndHashFiles() throws IOException {
      checks.settleAll();
      sync();
      store.close();
      Encoder files = new Encoder();
      for (String name : disk.list()) {
        try (DiskFile file = disk.openToRead(name)) {
          files.text(name).bytes(file.read(0, (int) file.size()));
        }
      }
      return Hash.of(files);
    }
  }
}
