package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.answer.Lookup;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.write.IndexHelpers;
import muster.proof.legacy.DoubleCounts;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.protocol.view.Holdings;
import org.junit.jupiter.api.Test;

public class IndexTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 40);
  private static final Query EVERYTHING = new Query.History(Keys.all("road"), Page.FIRST);

  @Test
  void answersAsTheMergeDoesThroughCrashesAndFullDisks() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      FlakyHome home = new FlakyHome();
      Index index = logs.index(home);
      for (Cut held : logs.deliveries(8)) {
        Holdings holdings = logs.holdings(held);
        if (logs.random.nextInt(3) == 0) {
          index.step(holdings);
          home.losePower(logs.random);
          index = logs.index(home);
        }
        home.full = logs.random.nextInt(4) == 0;
        index.resumeWrites();
        catchUp(index, holdings);
        for (int i = 0; i < 8; i++) {
          assertPagesMatch(index, logs.query(), logs.below(held), "seed " + seed);
        }
      }
      assertThat(home.erasures).as("rebuilds with seed %d", seed).isZero();
    }
  }

  @Test
  void deliveryOrderDuplicatesAndBatchingNeverChangeAnAnswer() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index atOnce = logs.index(new MemoryHome());
      catchUp(atOnce, logs.holdings(logs.all()));
      Index piecemeal = logs.index(new MemoryHome());
      for (Cut held : logs.deliveries(30)) {
        piecemeal.step(logs.holdings(held));
        piecemeal.step(logs.holdings(held));
      }
      catchUp(piecemeal, logs.holdings(logs.all()));
      for (int i = 0; i < 20; i++) {
        Query query = logs.query();
        Cut at = logs.below(logs.all());
        assertThat(ask(piecemeal, query, at).encode())
            .as("seed %d, %s", seed, query)
            .isEqualTo(ask(atOnce, query, at).encode());
      }
    }
  }

  @Test
  void resumesFromAPlaceOfAnyOtherQueryAsTheMergeDoes() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      catchUp(index, logs.holdings(logs.all()));
      for (int i = 0; i < 20; i++) {
        Place place = ask(index, logs.query(), logs.all()).next();
        Query first = logs.query();
        Query query = place == null ? first : first.with(first.page().startingAfter(place));
        Cut at = logs.below(logs.all());
        assertThat(ask(index, query, at)).as("seed %d, %s", seed, query).isEqualTo(at.merge(query));
      }
    }
  }

  @Test
  void noAnswerNamesAFrontierThatItDoesNotReflect() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      for (Cut held : logs.deliveries(10)) {
        Holdings holdings = logs.holdings(held);
        index.step(holdings);
        assertThat(ask(index, EVERYTHING, held)).isIn(null, held.merge(EVERYTHING));
        catchUp(index, holdings);
        Cut other = logs.below(logs.all());
        assertThat(ask(index, EVERYTHING, other))
            .as("seed %d", seed)
            .isEqualTo(held.includes(other) ? other.merge(EVERYTHING) : null);
      }
    }
  }

  @Test
  void namesAsMuchOfAFrontierAsItReflectsAndNothingBeyondIt() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      List<Cut> deliveries = logs.deliveries(8);
      for (Cut indexed : deliveries) {
        index.step(logs.holdings(indexed));
        Cut held = logs.pick(deliveries);
        Frontier frontier = index.reflected(logs.holdings(logs.all()), held.frontier());
        Cut reflected = logs.at(frontier);
        assertThat(unitEntries(frontier)).isEqualTo(unitEntries(reflected.frontier()));
        assertThat(held.includes(reflected)).isTrue();
        assertPagesMatch(index, EVERYTHING, reflected, "seed " + seed);

        catchUp(index, logs.holdings(indexed));
        Cut lower = indexed.includes(held) ? held : indexed;
        assertThat(unitEntries(index.reflected(logs.holdings(logs.all()), held.frontier())))
            .isEqualTo(unitEntries(lower.frontier()));
      }
    }
  }

  @Test
  void scansAFrontierThatHasFewerRecordsThanTheIndexHasKeys() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      catchUp(index, logs.holdings(logs.all()));

      Cut early = logs.upTo(seed % 4);

      assertPagesMatch(index, EVERYTHING, early, "seed " + seed);
      assertPagesMatch(index, new Query.Values(Keys.all("road"), Page.first(2)), early, "values");
    }
  }

  @Test
  void aRebuildTakesLongAndShortLogsAlongTogether() {
    RandomLogs logs = new RandomLogs(1);
    Holdings holdings = logs.holdings(logs.ofSizes(20_000, 3_000));
    Index index = new Index(new MemoryHome());

    for (int step = 0; step < 10; step++) {
      index.step(holdings);
    }

    List<Entry> indexed = unitEntries(index.reflected(holdings, holdings.frontier()));
    assertThat(indexed.get(0).size()).isBetween(9_000L, 11_000L);
    assertThat(indexed.get(1).size()).isBetween(1_500L, 2_200L);
    catchUp(index, holdings);
    assertThat(index.backlogRecords(holdings)).isZero();
  }

  @Test
  void aBacklogThatOtherThreadsReadGivesTheSameAnswers() {
    RandomLogs logs = new RandomLogs(2);
    Cut all = logs.ofSizes(3_000, 2_500, 3_000, 2_000);
    AtomicInteger helped = new AtomicInteger();
    Executor helpers =
        task -> {
          helped.incrementAndGet();
          Thread.ofVirtual().start(task);
        };
    Index index =
        new Index(
            new MemoryHome(), Tuning.DEFAULT, new IndexHelpers(Runnable::run, helpers, null, 0));

    catchUp(index, logs.holdings(all));

    assertThat(helped).hasValueGreaterThan(3);
    assertPagesMatch(index, EVERYTHING, all, "every record");
    for (int i = 0; i < 5; i++) {
      Query query = logs.query();
      assertThat(ask(index, query, all)).as("%s", query).isEqualTo(all.merge(query));
    }
  }

  @Test
  void aBacklogThatQueriesWaitForNeedsNoThreadOfLowPriority() {
    RandomLogs logs = new RandomLogs(2);
    Cut all = logs.ofSizes(3_000, 2_500, 3_000, 2_000);
    Executor starved = _ -> fail("a step would wait for a thread that gets no core");
    Index index =
        new Index(
            new MemoryHome(),
            Tuning.DEFAULT,
            new IndexHelpers(Runnable::run, starved, null, QueryIndex.MAX_AWAITED_RECORDS));

    catchUp(index, logs.holdings(all));

    assertPagesMatch(index, EVERYTHING, all, "every record");
  }

  @Test
  void aStepLeavesLargeRecordsForTheNext() {
    RandomLogs logs = new RandomLogs(2);
    Cut all = logs.ofBlobs(600 << 10);
    Index index = new Index(new MemoryHome());

    assertThat(index.step(logs.holdings(all))).isTrue();
    assertThat(index.backlogRecords(logs.holdings(all))).isPositive();
    assertThat(index.hasCaughtUp()).isFalse();

    catchUp(index, logs.holdings(all));
    assertThat(index.hasCaughtUp()).isTrue();
    assertPagesMatch(index, EVERYTHING, all, "every record");
  }

  @Test
  void isRebuiltWhenAheadOfTheReplicaOrDifferentFromIt() {
    RandomLogs logs = new RandomLogs(1);
    FlakyHome home = new FlakyHome();
    catchUp(logs.index(home), logs.holdings(logs.all()));

    Index index = logs.index(home);
    Cut older = logs.deliveries(4).get(2);
    catchUp(index, logs.holdings(older));
    assertThat(home.erasures).isEqualTo(1);
    assertThat(ask(index, EVERYTHING, logs.all())).isNull();
    assertPagesMatch(index, EVERYTHING, older, "an older replica");

    RandomLogs others = new RandomLogs(2);
    catchUp(index, others.holdings(others.all()));
    assertThat(home.erasures).isEqualTo(2);
    assertPagesMatch(index, EVERYTHING, others.all(), "another replica");
  }

  @Test
  void anIndexOfTheLastReleaseIsRebuiltAndAnswersNothingUntilThen() {
    RandomLogs logs = new RandomLogs(1);
    FlakyHome home = new FlakyHome();
    byte[] version11 = {11, 0, 0};
    home.open().write(Stream.of(new Pair(IndexKeys.progress(), version11)));
    Index index = logs.index(home);

    index.step(logs.holdings(logs.all()));
    assertThat(ask(index, EVERYTHING, logs.all())).isNull();
    catchUp(index, logs.holdings(logs.all()));

    assertThat(home.erasures).isEqualTo(1);
    assertPagesMatch(index, EVERYTHING, logs.all(), "rebuilt");
  }

  @Test
  void isRebuiltWhenAReaderFindsItCorrupt() {
    RandomLogs logs = new RandomLogs(1);
    FlakyHome home = new FlakyHome();
    Index index = logs.index(home);
    Holdings holdings = logs.holdings(logs.all());
    catchUp(index, holdings);

    home.corrupt = true;
    assertThat(ask(index, EVERYTHING, logs.all())).isNull();
    home.corrupt = false;
    catchUp(index, holdings);

    assertThat(home.erasures).isEqualTo(1);
    assertPagesMatch(index, EVERYTHING, logs.all(), "rebuilt");
  }

  @Test
  void goesOnAnsweringWithAFullDiskAndWritesAgainWhenThereIsRoom() {
    RandomLogs logs = new RandomLogs(1);
    FlakyHome home = new FlakyHome();
    Index index = logs.index(home);
    Holdings holdings = logs.holdings(logs.all());
    home.full = true;
    catchUp(index, holdings);
    index.resumeWrites();
    assertThat(index.writesRefused()).isEqualTo("no space left");
    assertPagesMatch(index, EVERYTHING, logs.all(), "full");

    home.full = false;
    index.resumeWrites();
    catchUp(index, holdings);
    assertThat(index.writesRefused()).isNull();
    index.close();
    int written = home.writeCount();
    Index restarted = logs.index(home);
    catchUp(restarted, holdings);
    assertPagesMatch(restarted, EVERYTHING, logs.all(), "restarted");
    restarted.close();
    assertThat(home.writeCount()).isEqualTo(written).isPositive();
  }

  @Test
  void waitsAtDamagedRecordsAndGoesOnOnceTheyAreRepaired() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      logs.damaged.add(logs.pick(logs.pick(logs.all().logs()).records()));
      List<Cut> deliveries = logs.deliveries(5);
      deliveries.forEach(held -> catchUp(index, logs.holdings(held)));
      assertThat(ask(index, EVERYTHING, logs.all())).isNull();

      logs.damaged.clear();
      Holdings holdings = logs.holdings(logs.all());
      catchUp(index, holdings);
      assertThat(index.backlogRecords(holdings)).isZero();
      assertPagesMatch(index, logs.query(), logs.all(), "seed " + seed);
    }
  }

  public static void catchUp(Index index, Holdings holdings) {
    for (int steps = 0; index.step(holdings); steps++) {
      assertThat(steps).as("steps to catch up").isLessThan(10_000);
    }
  }

  private static List<Entry> unitEntries(Frontier frontier) {
    return frontier.entries().stream().filter(entry -> entry.unit() != UnitId.ROSTER).toList();
  }

  @Test
  void theDoubtsOfAPageDoNotVisitEachKeyOfAnImportThatWasUndone() {
    assertThat(cursorMovesForDoubtsOfPages(4_000)).isLessThan(2 * cursorMovesForDoubtsOfPages(500));
  }

  private static int cursorMovesForDoubtsOfPages(int keys) {
    int moves = 0;
    RandomLogs logs = new RandomLogs(0);
    List<FieldRecord> rows = sheet(keys, "", "1");
    List<FieldRecord> undone =
        Stream.concat(rows.stream(), sheet(keys, "undo:", "-1").stream()).toList();
    Cut held = logs.of(List.of(rows, undone));
    FlakyHome home = new FlakyHome();
    Index index = new Index(home, new Tuning(1, 60, 60, 8), IndexHelpers.NONE);
    catchUp(index, logs.holdings(held));
    Query.Values tenRows = new Query.Values(Keys.all("supply"), Page.first(10));
    Place first = ask(index, tenRows, held).next();
    Place late = new Place(new Series("supply", "item-8", Op.ADD), null);

    for (Place after : Arrays.asList(null, first, late)) {
      Query.Values page = tenRows.with(new Page(10, false, after));
      Answer values = ask(index, page, held);
      home.cursorMoves = 0;
      assertThat(doubtsBeside(index, page, values, held)).isEmpty();
      assertThat(home.cursorMoves).isLessThan(300);
      moves += home.cursorMoves;
    }
    return moves;
  }

  @Test
  void thePagesOfAPrefixHaveEachOfItsDoubtsOnce() {
    int doubts = 0;
    for (int seed = 0; seed < 60; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Index index = logs.index(new MemoryHome());
      Cut at = logs.below(logs.all());
      catchUp(index, logs.holdings(new Cut(logs.all().logs(), at.roster())));
      Keys keys = Keys.prefix("road", logs.pick(List.of("", "", "a")));

      List<Result> found = new ArrayList<>();
      for (Page page = Page.first(logs.pick(List.of(1, 3, 20))); page != null; ) {
        Query.Values query = new Query.Values(keys, page);
        Answer values = ask(index, query, at);
        found.addAll(doubtsBeside(index, query, values, at));
        page = values.next() == null ? null : page.startingAfter(values.next());
      }

      assertThat(found)
          .as("seed %d", seed)
          .isEqualTo(
              at.merge(new Query.Doubts(keys, Page.first(Page.MAX_LIMIT), DoubtRules.THIRD))
                  .results());
      doubts += found.size();
    }
    assertThat(doubts).isGreaterThan(100);
  }

  private static List<Result> doubtsBeside(Index index, Query.Values page, Answer values, Cut at) {
    Query.Doubts doubts =
        new Query.Doubts(page.keys(), Page.first(Page.MAX_LIMIT), DoubtRules.THIRD);
    Series after = page.page().after() == null ? null : page.page().after().series();
    Series last = values.next() == null ? null : values.next().series();
    return index
        .read(
            at.frontier(), at.roster(), source -> Lookup.doubtsBetween(doubts, after, last, source))
        .results();
  }

  private static List<FieldRecord> sheet(int keys, String role, String amount) {
    byte[] blob = role.isEmpty() ? new byte[0] : DoubleCounts.undoBlob("0");
    return IntStream.range(0, keys)
        .mapToObj(row ->
            FieldRecord.of(
                "supply",
                "item-" + row,
                Op.ADD,
                0,
                "import:0123456789abcdef:" + role + row,
                List.of(),
                amount.getBytes(UTF_8),
                blob))
        .toList();
  }

  private static Answer ask(Index index, Query query, Cut at) {
    return index.answer(query, at.frontier(), at.roster());
  }

  /** Compares the first few pages, and returns their rows. */
  public static List<Result> assertPagesMatch(Index index, Query first, Cut at, String label) {
    Query query = first;
    List<Result> rows = new ArrayList<>();
    for (int pages = 0; pages < 4; pages++) {
      Answer expected = at.merge(query);
      assertThat(ask(index, query, at)).as("%s, %s", label, query).isEqualTo(expected);
      assertThat(Answer.decode(expected.encode())).isEqualTo(expected);
      rows.addAll(expected.results());
      if (expected.next() == null) {
        break;
      }
      query = query.with(query.page().startingAfter(expected.next()));
    }
    return rows;
  }
}
