package muster.hub.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import muster.client.read.FeedCursor;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.answer.Lookup;
import muster.hub.index.feed.ChangeScan;
import muster.hub.index.feed.FeedEffects;
import muster.hub.index.feed.Interest;
import muster.hub.index.feed.Outlines;
import muster.hub.index.format.HeldRecord;
import muster.hub.index.judge.CoveredEntries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.kv.MemoryHome;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A follower that does what the manual says ends where a query ends, under random forks,
 * revocations, retries, supersessions and changes of hub.
 */
class FollowerModelTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 40);
  private static final int STEPS = 400;
  private static final Page WHOLE = Page.first(Page.MAX_LIMIT);

  /** What a dashboard shows: sums, each key's candidates, and the entries of logs that stand. */
  private record Shown(Map<Series, BigInteger> sums, Map<RecordId, Series> reports) {
    Shown() {
      this(new HashMap<>(), new HashMap<>());
    }

    Shown add(List<Result> rows) {
      for (Result row : rows) {
        switch (row) {
          case Result.Sum sum -> sums.merge(sum.series(), sum.total(), BigInteger::add);
          case Result.Latest latest ->
              latest.mentions().stream()
                  .map(Mention::id)
                  .forEach(id -> reports.put(id, row.series()));
          case Result.Doubt _ -> throw new AssertionError("a feed has no doubts among its rows");
          case Result.Log log -> add(List.copyOf(log.reports()));
          case Report report when row.series().op() == Op.ADD ->
              sums.merge(
                  row.series(), new BigInteger(report.content().valueText()), BigInteger::add);
          case Report report -> {
            if (!report.superseded()) {
              reports.put(report.id(), row.series());
            }
          }
        }
      }
      return this;
    }
  }

  private static final class Dashboard {
    private final RandomLogs logs;
    private final Index index;
    private final Keys keys;
    private final Set<Series> toQuery = new HashSet<>();
    private final Outlines outlines = new Outlines();
    private Shown shown = new Shown();
    private FeedCursor cursor;
    private int readsAgain;
    private boolean lackingIsLost;

    Dashboard(RandomLogs logs, Keys keys, Cut start, Cut end) {
      this.logs = logs;
      this.keys = keys;
      index = logs.index(new MemoryHome());
      var all = logs.holdings(end);
      while (index.step(all)) {}
      cursor = readAnswer(start);
    }

    /** Returns whether the page is complete, with no more to come. */
    boolean readPage(Cut hub) {
      return readPage(hub, 1 + logs.random.nextInt(4));
    }

    boolean readPage(Cut hub, int limit) {
      var interest =
          new Interest(
              keys.kind()::equals,
              key -> keys.contains(new Series(keys.kind(), key, Op.SET)),
              _ -> true);
      var lookback =
          new ChangeScan.Lookback(
              ids -> ask(hub, source -> FeedEffects.anyHasRivals(source, ids)),
              records ->
                  ask(
                      hub,
                      source -> records.stream().anyMatch(new FeedEffects(source)::changesEarlier)),
              records ->
                  ask(
                      hub,
                      source ->
                          records.stream().anyMatch(new FeedEffects(source)::isMarkedByOthers)),
              growths ->
                  ask(
                      hub,
                      source ->
                          CoveredEntries.anyEndsIn(
                              source, growths, interest.kinds(), (_, sum) -> keys.contains(sum))),
              (_, _) -> lackingIsLost);
      var page =
          new ChangeScan(logs.holdings(hub), outlines, cursor, interest, limit)
              .upTo(hub.frontier(), hub.roster(), lookback);
      if (page.readAgain()) {
        readsAgain++;
        cursor = readAnswer(hub);
        return false;
      }
      cursor = FeedCursor.parse(page.next().text());
      for (HeldRecord record : page.records()) {
        apply(ask(hub, source -> source.report(record, false)));
      }
      boolean complete = page.heldBack().isEmpty() && !page.more();
      if (complete) {
        toQuery.forEach(series -> query(hub, series));
        toQuery.clear();
      }
      return complete;
    }

    Shown answerAt(Cut hub) {
      return new Shown().add(values(hub, keys));
    }

    private void apply(Report record) {
      if (record.series().op() == Op.SET
          || (record.series().op() == Op.LOG && record.superseded())) {
        toQuery.add(record.series());
      } else if (record.status() == Report.Status.COUNTED) {
        shown.add(List.of(record));
      } else if (record.series().op() == Op.ADD
          && Set.of(Report.Status.VOID, Report.Status.DUPLICATE).contains(record.status())) {
        shown.sums().putIfAbsent(record.series(), BigInteger.ZERO);
      }
      record.supersedes().stream()
          .filter(shown.reports()::containsKey)
          .forEach(id -> toQuery.add(shown.reports().get(id)));
    }

    private void query(Cut hub, Series series) {
      shown.reports().values().removeIf(series::equals);
      shown.add(
          values(hub, Keys.one(series.kind(), series.key())).stream()
              .filter(row -> row.series().equals(series))
              .toList());
    }

    private FeedCursor readAnswer(Cut hub) {
      shown = answerAt(hub);
      toQuery.clear();
      return FeedCursor.at(hub.roster().cluster(), hub.frontier());
    }

    private List<Result> values(Cut hub, Keys wanted) {
      return ask(hub, source -> new Lookup(new Query.Values(wanted, WHOLE), source).answer())
          .results();
    }

    private <T> T ask(Cut hub, Function<QuerySource, T> reader) {
      return requireNonNull(index.read(hub.frontier(), hub.roster(), reader));
    }
  }

  @Test
  void anAddCountsAgainAtAHubThatLacksWhatMarkedItBeyondThePage() {
    RandomLogs.Log alone =
        new RandomLogs(1).of(List.of(List.of(waybill(List.of())))).logs().getFirst();
    RecordId id = new RecordId(alone.unit(), 0, alone.roots().getFirst());
    RandomLogs logs = new RandomLogs(1);
    Cut all = logs.of(List.of(alone.records(), List.of(waybill(List.of(id)))));
    Cut nothing = new Cut(all.logs().stream().map(log -> log.first(0)).toList(), all.roster());
    Cut uncorrected = new Cut(List.of(alone, nothing.logs().getLast()), all.roster());
    var dashboard = new Dashboard(logs, Keys.all("supply"), nothing, all);

    assertThat(dashboard.readPage(all, 1)).isFalse();
    dashboard.lackingIsLost = true;
    while (!dashboard.readPage(uncorrected, 1)) {}

    assertThat(dashboard.shown.sums().values()).containsExactly(BigInteger.ONE);
  }

  private static FieldRecord waybill(List<RecordId> corrects) {
    return FieldRecord.of(
        "supply",
        "water",
        Op.ADD,
        0,
        "",
        corrects,
        new byte[] {'1'},
        new byte[0],
        Details.NONE.withName("WB-1"));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void wheneverAPageIsCompleteTheFollowerShowsWhatAQueryDoes(
      boolean withDetails, boolean withGrants) {
    int compared = 0;
    int readsAgain = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = withDetails ? RandomLogs.withDetails(seed) : new RandomLogs(seed);
      String kind = withDetails ? RandomDetails.KIND : "road";
      List<Roster> rosters =
          withGrants ? logs.revocationsAndGrants(seed % 3) : logs.revocations(seed % 3);
      List<Cut> history = new ArrayList<>(List.of(logs.upTo(0)));
      Cut cutOff = history.getFirst();
      var dashboard =
          new Dashboard(
              logs, Keys.prefix(kind, logs.pick(List.of("", "", "a"))), cutOff, logs.all());
      for (int step = 0; step < STEPS; step++) {
        history.add(
            new Cut(
                logs.grown(history.getLast()).logs(), rosters.get(step * rosters.size() / STEPS)));
        cutOff = step % 40 == 0 ? history.getLast() : logs.grown(cutOff);
        Cut lagging = history.get(Math.max(0, history.size() - 1 - logs.random.nextInt(10)));
        Cut hub =
            logs.random.nextInt(60) == 0 ? cutOff : logs.pick(List.of(history.getLast(), lagging));
        if (logs.random.nextBoolean() && dashboard.readPage(hub)) {
          assertThat(dashboard.shown)
              .as("seed %d, step %d", seed, step)
              .isEqualTo(dashboard.answerAt(hub));
          compared++;
        }
      }
      Cut healed = new Cut(logs.all().logs(), rosters.getLast());
      while (!dashboard.readPage(healed)) {}
      assertThat(dashboard.shown).as("seed %d", seed).isEqualTo(dashboard.answerAt(healed));
      readsAgain += dashboard.readsAgain;
    }
    assertThat(compared)
        .as("most pages need no new answer")
        .isGreaterThan(withDetails ? readsAgain / 4 : readsAgain);
  }
}
