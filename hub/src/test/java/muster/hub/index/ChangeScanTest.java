package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.client.read.FeedCursor;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.kv.MemoryHome;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Followers of forked logs, who ask hubs that each hold a different part. */
class ChangeScanTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 40);
  private static final ChangeScan.Hindsight NO_NEWS =
      new ChangeScan.Hindsight(_ -> false, (_, _) -> false);

  @Test
  void everyRecordIsListedOnceAndAfterThoseBeforeIt() {
    int heldBack = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      List<Cut> hubs = logs.deliveries(10);
      FeedCursor cursor = FeedCursor.start(Hash.ZERO);
      List<RecordId> listed = new ArrayList<>();
      boolean more = true;
      for (int page = 0; page < 30 || more; page++) {
        Cut held = page < 30 ? logs.pick(hubs) : logs.all();
        Cut at = page < 30 ? new Cut(logs.below(held).logs(), held.roster()) : held;
        var found =
            new ChangeScan(
                    logs.holdings(held), cursor, _ -> true, _ -> true, 1 + logs.random.nextInt(20))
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
        new ChangeScan(logs.holdings(passed), made, _ -> true, _ -> true, 10)
            .upTo(passed.frontier(), passed.roster(), NO_NEWS)
            .next();

    var found =
        new ChangeScan(logs.holdings(other), cursor, _ -> true, _ -> true, 10)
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
        new ChangeScan(logs.holdings(behind), cursor, _ -> true, _ -> true, 20)
            .upTo(behind.frontier(), behind.roster(), NO_NEWS);

    assertThat(found.records()).anyMatch(listed -> listed.record().op() == Op.LOG);
    assertThat(found.readAgain()).isTrue();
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
        new ChangeScan(logs.holdings(at), FeedCursor.start(Hash.ZERO), _ -> false, _ -> true, 10)
            .upTo(at.frontier(), at.roster(), NO_NEWS);

    assertThat(found.more()).isFalse();
    assertThat(found.readAgain()).isFalse();
  }

  @Test
  void recordsBeforeTheCursorAreNotRead() {
    RandomLogs logs = new RandomLogs(1);
    Cut now = logs.ofSizes(500, 3);
    Cut before = new Cut(List.of(now.logs().getFirst().first(498)), now.roster());
    List<FieldRecord> read = new ArrayList<>();

    new ChangeScan(
            logs.holdings(now),
            FeedCursor.at(now.roster().cluster(), before.frontier()),
            read::add,
            _ -> true,
            1_000)
        .upTo(now.frontier(), now.roster(), NO_NEWS);

    assertThat(read).hasSize(5);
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
                  FeedCursor.start(Hash.ZERO),
                  record -> record.kind().equals("road"),
                  _ -> true,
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
