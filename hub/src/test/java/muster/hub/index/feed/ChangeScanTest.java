package muster.hub.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import muster.client.read.FeedCursor;
import muster.hub.index.Index;
import muster.hub.index.RandomLogs;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.format.HeldRecord;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.store.KindScan;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Followers of forked logs, who ask hubs that each hold a different part. */
class ChangeScanTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 40);
  private static final ChangeScan.Lookback NO_NEWS =
      new ChangeScan.Lookback(_ -> false, _ -> false, _ -> false, _ -> false, (_, _) -> false);
  private static final Interest ALL = new Interest(_ -> true, null, _ -> true);

  private final Outlines outlines = new Outlines();
  private final Map<FieldRecord, Integer> read = new HashMap<>();

  @Test
  void everyRecordIsListedOnceAndAfterThoseBeforeIt() {
    int heldBack = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      List<Cut> hubs = logs.deliveries(10);
      Outlines shared = new Outlines();
      FeedCursor cursor = FeedCursor.start(Hash.ZERO);
      List<RecordId> listed = new ArrayList<>();
      boolean more = true;
      for (int page = 0; page < 30 || more; page++) {
        Cut held = page < 30 ? logs.pick(hubs) : logs.all();
        Cut at = page < 30 ? new Cut(logs.below(held).logs(), held.roster()) : held;
        var found =
            new ChangeScan(logs.holdings(held), shared, cursor, ALL, 1 + logs.random.nextInt(20))
                .upTo(at.frontier(), at.roster(), NO_NEWS);
        found.records().forEach(record -> listed.add(record.id()));
        cursor = FeedCursor.parse(found.next().text());
        heldBack += found.heldBack().size();
        more = page < 30 || found.more();
      }

      assertThat(listed).as("seed %d", seed).doesNotHaveDuplicates();
      Set<RecordId> all = new HashSet<>();
      for (RandomLogs.Log log : logs.all().logs()) {
        List<RecordId> ids =
            IntStream.range(0, log.size())
                .mapToObj(at -> new RecordId(log.unit(), at, log.roots().get(at)))
                .toList();
        assertThat(listed).as("seed %d", seed).containsSubsequence(ids);
        all.addAll(ids);
      }
      assertThat(listed).hasSameSizeAs(all);
    }
    assertThat(heldBack).isPositive();
  }

  @Test
  void aBranchWhoseRootBeginsLikeThePassedOneIsNotTakenForIt() {
    RandomLogs logs = new RandomLogs(1);
    Cut passed = logs.ofSizes(1);
    RandomLogs.Log first = passed.logs().getFirst();
    Hash root = first.roots().getFirst();
    Hash ground = new Hash(root.w0(), ~root.w1(), root.w2(), root.w3());
    Cut other =
        new Cut(
            List.of(new RandomLogs.Log(first.unit(), first.records(), List.of(ground))),
            passed.roster());
    FeedCursor made = FeedCursor.at(passed.roster().cluster(), passed.frontier());
    assertThat(made.cluster())
        .as("as a hub of 0.2 needs it")
        .isEqualTo(passed.roster().cluster().w0());
    FeedCursor cursor =
        new ChangeScan(logs.holdings(passed), outlines, made, ALL, 10)
            .upTo(passed.frontier(), passed.roster(), NO_NEWS)
            .next();

    var found =
        new ChangeScan(logs.holdings(other), outlines, cursor, ALL, 10)
            .upTo(other.frontier(), other.roster(), NO_NEWS);

    assertThat(found.heldBack()).containsOnlyKeys(first.unit());
  }

  @Test
  void aLogRecordFromAHubThatLacksPartOfTheCursorMayBeMarkedWrongly() {
    RandomLogs logs = new RandomLogs(1);
    Cut all = logs.ofSizes(50, 50);
    Cut ahead = new Cut(List.of(all.logs().getLast()), all.roster());
    Cut behind =
        new Cut(List.of(all.logs().getFirst(), all.logs().getLast().first(49)), all.roster());
    FeedCursor cursor = FeedCursor.at(all.roster().cluster(), ahead.frontier());

    var found =
        new ChangeScan(logs.holdings(behind), outlines, cursor, ALL, 20)
            .upTo(behind.frontier(), behind.roster(), NO_NEWS);

    assertThat(found.records()).anyMatch(listed -> listed.record().op() == Op.LOG);
    assertThat(found.readAgain()).isTrue();
  }

  @Test
  void anAddFromAHubThatLacksPartOfTheCursorMayHaveBeenCountedAlready() {
    RandomLogs logs = new RandomLogs(1);
    FieldRecord plain = add("supply", 1);
    FieldRecord named = record("supply", "key 1", Op.ADD, List.of(), Details.NONE.withName("WB-1"));
    RandomLogs.Log log = logs.of(List.of(List.of(plain))).logs().getFirst();
    RecordId id = new RecordId(log.unit(), 0, log.roots().getFirst());
    FieldRecord withdrawal = record("supply", "key 1", Op.ADD, List.of(id), Details.NONE);

    Map.of(named, named, plain.copyOf(id), plain, withdrawal, plain)
        .forEach((passed, listed) -> {
          Cut all = logs.of(List.of(List.of(listed), List.of(passed)));
          Roster roster =
              all.roster().apply(new RosterChange.SetRelease(ReleaseLevel.V0_4).toRecord(0));
          Cut left = new Cut(List.of(all.logs().getLast()), roster);
          Cut lagging =
              new Cut(List.of(all.logs().getFirst(), all.logs().getLast().first(0)), roster);
          FeedCursor cursor = FeedCursor.at(roster.cluster(), left.frontier());

          var found = scan(logs, lagging, cursor, ofKey("supply", "key 1"));

          assertThat(found.records()).extracting(HeldRecord::record).containsExactly(listed);
          assertThat(found.readAgain()).as("after %s", passed).isTrue();
        });
  }

  @Test
  void aRecordMaySupersedeAnyIdAtAll() {
    RandomLogs logs = new RandomLogs(1);
    Cut one = logs.ofSizes(1);
    RandomLogs.Log log = one.logs().getFirst();
    List<RecordId> ids = new ArrayList<>();
    for (long unit : new long[] {log.unit(), 0, 1, -1, Long.MAX_VALUE}) {
      ids.add(new RecordId(unit, Long.MAX_VALUE, Hash.ZERO));
      ids.add(new RecordId(unit, 0, Hash.ZERO));
    }
    FieldRecord note =
        FieldRecord.of("note", "", Op.LOG, 0, "", ids, new byte[] {'1'}, new byte[0]);
    Cut at =
        new Cut(List.of(new RandomLogs.Log(log.unit(), List.of(note), log.roots())), one.roster());

    var found =
        new ChangeScan(
                logs.holdings(at),
                outlines,
                FeedCursor.start(Hash.ZERO),
                new Interest(_ -> false, null, _ -> true),
                10)
            .upTo(at.frontier(), at.roster(), NO_NEWS);

    assertThat(found.more()).isFalse();
    assertThat(found.readAgain()).isFalse();
  }

  @Test
  void recordsBeforeTheCursorAreNotRead() {
    RandomLogs logs = new RandomLogs(1);
    Cut now = logs.ofSizes(500, 3);
    Cut before = new Cut(List.of(now.logs().getFirst().first(498)), now.roster());
    FeedCursor cursor = FeedCursor.at(now.roster().cluster(), before.frontier());

    var found = scan(logs, now, cursor, ALL);

    assertThat(found.records()).hasSize(5);
    assertThat(read).containsOnlyKeys(found.records().stream().map(HeldRecord::record).toList());
  }

  @Test
  void aRecordThatNobodyWantsIsReadOnceForAllFollowers() {
    RandomLogs logs = new RandomLogs(1);
    List<FieldRecord> busy = IntStream.range(0, 900).mapToObj(n -> add("supply", n)).toList();
    FieldRecord closure = add("road", 1);
    Cut now = logs.of(List.of(busy, List.of(closure)));

    for (int follower = 0; follower < 100; follower++) {
      Cut before = new Cut(List.of(now.logs().getFirst().first(1 + follower)), now.roster());
      FeedCursor cursor = FeedCursor.at(now.roster().cluster(), before.frontier());
      Interest interest = follower % 2 == 0 ? ofKey("road", "key 1") : ofKey("supply", "other");
      assertThat(scan(logs, now, cursor, interest).records()).hasSize(1 - follower % 2);
    }

    assertThat(read.remove(closure)).isEqualTo(1 + 50);
    assertThat(read.values()).hasSize(899).containsOnly(1);
  }

  @Test
  void followersWhoShareOutlinesGetJustTheRecordsThatTheyWant() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Outlines shared = new Outlines();
      Cut all = logs.all();
      List<HeldRecord> every = follow(logs, List.of(all), new Outlines(), ALL);
      for (int follower = 0; follower < 10; follower++) {
        HeldRecord one = logs.pick(every);
        Interest interest =
            new Interest(
                one.record().kind()::equals,
                follower % 2 == 0 ? null : one.record().key()::equals,
                follower % 3 == 0 ? unit -> unit == one.id().unit() : _ -> true);
        assertThat(
                follow(
                    logs,
                    List.of(new Cut(logs.below(all).logs(), all.roster()), all),
                    shared,
                    interest))
            .as("seed %d", seed)
            .containsExactlyInAnyOrderElementsOf(
                every.stream()
                    .filter(held -> interest.matches(held.record()))
                    .filter(held -> interest.units().test(held.id().unit()))
                    .toList());
      }
    }
  }

  @Test
  void whatChangesASumOtherThanByAddingHasItsFollowersReadAgain() {
    FieldRecord first = add("supply", 1);
    RandomLogs logs = new RandomLogs(1);
    RandomLogs.Log log = logs.of(List.of(List.of(first))).logs().getFirst();
    RecordId id = new RecordId(log.unit(), 0, log.roots().getFirst());
    var version = new SheetVersion(Hash.ZERO, List.of(), List.of(), List.of(), false, List.of());
    var count = new Count(List.of(), List.of(), List.of(), List.of());
    Map<FieldRecord, Boolean> readsAgain =
        Map.of(
            add("supply", 1), false,
            record("supply", "ledger", Op.SHEET, List.of(), Details.NONE.withSheet(version)), true,
            record("road", "ledger", Op.SHEET, List.of(), Details.NONE.withSheet(version)), false,
            record("supply", "key 1", Op.COUNT, List.of(), Details.NONE.withCount(count)), true,
            record("supply", "key 2", Op.COUNT, List.of(), Details.NONE.withCount(count)), false,
            record("supply", "key 1", Op.ADD, List.of(id), Details.NONE.withName("WB-1")), true,
            first.copyOf(id), true);

    readsAgain.forEach((next, expected) -> {
      Cut now = logs.of(List.of(List.of(first), List.of(next)));
      FeedCursor cursor =
          FeedCursor.at(now.roster().cluster(), new Cut(List.of(log), now.roster()).frontier());
      assertThat(scan(logs, now, cursor, ofKey("supply", "key 1")).readAgain())
          .as("%s", next)
          .isEqualTo(expected);
    });
  }

  private static List<HeldRecord> follow(
      RandomLogs logs, List<Cut> frontiers, Outlines outlines, Interest interest) {
    List<HeldRecord> listed = new ArrayList<>();
    FeedCursor cursor = FeedCursor.start(Hash.ZERO);
    for (Cut at : frontiers) {
      ChangeScan.Found found;
      do {
        found =
            new ChangeScan(
                    logs.holdings(logs.all()),
                    outlines,
                    cursor,
                    interest,
                    1 + logs.random.nextInt(9))
                .upTo(at.frontier(), at.roster(), NO_NEWS);
        listed.addAll(found.records());
        cursor = found.next();
      } while (found.more());
    }
    return listed;
  }

  /** Notes in {@link #read} how often each record is read. */
  private ChangeScan.Found scan(RandomLogs logs, Cut now, FeedCursor cursor, Interest interest) {
    Holdings held = logs.holdings(now);
    BitSet units = new BitSet();
    units.set(1, held.count());
    Holdings counted =
        held.with(units, unit -> held.branchesAt(unit).stream().map(this::counting).toList());
    return new ChangeScan(counted, outlines, cursor, interest, 1_000)
        .upTo(now.frontier(), now.roster(), NO_NEWS);
  }

  private Branch counting(Branch real) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(real, arguments);
          if (method.getName().equals("read")) {
            ((List<?>) result).forEach(record -> read.merge((FieldRecord) record, 1, Integer::sum));
          }
          return result;
        };
    return (Branch)
        Proxy.newProxyInstance(
            Branch.class.getClassLoader(), new Class<?>[] {Branch.class}, handler);
  }

  private static Interest ofKey(String kind, String wanted) {
    return new Interest(kind::equals, wanted::equals, _ -> true);
  }

  private static FieldRecord add(String kind, int key) {
    return record(kind, "key " + key, Op.ADD, List.of(), Details.NONE);
  }

  private static FieldRecord record(
      String kind, String key, Op op, List<RecordId> supersedes, Details details) {
    return FieldRecord.of(kind, key, op, 0, "", supersedes, new byte[] {'1'}, new byte[0], details);
  }

  @Test
  void theIndexMarksListedRecordsAndNamesKindsAsTheMergeDoes() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      Cut at = logs.below(logs.all());
      Holdings held = logs.holdings(new Cut(logs.all().logs(), at.roster()));
      while (index.step(held)) {}

      var found =
          new ChangeScan(
                  held,
                  new Outlines(),
                  FeedCursor.start(Hash.ZERO),
                  new Interest("road"::equals, null, _ -> true),
                  Page.MAX_LIMIT)
              .upTo(at.frontier(), at.roster(), NO_NEWS);
      List<Result> reports =
          index.read(
              at.frontier(),
              at.roster(),
              source ->
                  found.records().stream()
                      .<Result>map(record -> source.report(record, false))
                      .toList());

      assertThat(reports)
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(
              at.merge(new Query.History(Keys.all("road"), Page.first(Page.MAX_LIMIT))).results());
      List<String> kinds =
          logs.all().logs().stream()
              .flatMap(log -> log.records().stream())
              .map(FieldRecord::kind)
              .distinct()
              .sorted()
              .toList();
      assertThat(kinds(index, at, null)).isEqualTo(kinds);
      assertThat(kinds(index, at, kinds.getFirst())).isEqualTo(kinds.subList(1, kinds.size()));
    }
  }

  private static @Nullable List<String> kinds(Index index, Cut at, @Nullable String after) {
    return index.read(
        at.frontier(),
        at.roster(),
        source -> KindScan.first(source.store(), after, _ -> true, 100));
  }
}
