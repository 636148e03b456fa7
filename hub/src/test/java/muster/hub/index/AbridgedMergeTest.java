package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.NewestReport;
import muster.proof.merge.Page;
import muster.proof.merge.PlacedRecord;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Series;
import muster.proof.merge.SummedAdds;
import muster.proof.scratch.Scratch;
import org.junit.jupiter.api.Test;

/** Holds the merge that only sums plain additions to the one that judges each. */
class AbridgedMergeTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 40);
  private static final Keys KEY = Keys.one(RandomDetails.KIND, "a");
  private static final Series SUM = new Series(KEY.kind(), KEY.text(), Op.ADD);
  private static final List<String> FORMS =
      List.of("WB-%d", "WB-%d", "wb-%d", "WB 0%d", "GRN-%d", "%d", "", "");

  private long summedInAll;

  @Test
  void onLogsOfEveryFeature() {
    for (LongFunction<RandomLogs> drawn :
        List.<LongFunction<RandomLogs>>of(
            RandomLogs::new, RandomLogs::withDetails, RandomLogs::withMaskedOrigins)) {
      for (int seed = 0; seed < SEEDS; seed++) {
        RandomLogs logs = drawn.apply(seed);
        compare(logs, logs.all(), "seed " + seed);
      }
    }
    assertThat(summedInAll).isGreaterThan(5L * SEEDS);
  }

  @Test
  void onWaybillsTakesAndCounts() {
    for (int seed = 0; seed < 2 * SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      List<Log> all = new ArrayList<>(logs.of(List.of(List.of(), List.of())).logs());
      List<RecordId> ids = new ArrayList<>();
      for (int step = 0; step < 30; step++) {
        int writer = logs.random.nextInt(all.size());
        all.set(writer, all.get(writer).plus(List.of(atADepot(logs, all, ids, step))));
        Entry end = all.get(writer).entry();
        ids.add(new RecordId(end.unit(), end.size() - 1, end.root()));
      }
      compare(logs, RandomLogs.cut(all, logs.all().roster()), "seed " + seed);
    }
    assertThat(summedInAll).isGreaterThan(10L * SEEDS);
  }

  @Test
  void aReportBehindTooManyTakesIsNotTheNewest() {
    RandomLogs logs = new RandomLogs(0);
    Details take = Details.NONE.withRole(RecordRole.TAKE);
    Cut all =
        logs.of(
            List.of(
                IntStream.rangeClosed(0, NewestReport.MAX_RECORDS)
                    .mapToObj(at -> of(Op.ADD, at, "", List.of(), 1, at == 0 ? Details.NONE : take))
                    .toList()));
    Query newest = new Query.Newest(KEY, Long.MAX_VALUE, false, Page.FIRST);
    var records = new FrontierRecords(held(all, List.of(newest)), all.frontier(), all.roster());

    assertThat(Merge.answer(newest, records.abridged()).results()).isEmpty();
  }

  @Test
  void anAdditionEndsWithItsMaskedCopy() {
    RandomLogs logs = new RandomLogs(0);
    FieldRecord original = of(Op.ADD, 0, "", List.of(), 5, Details.NONE);
    Log first = logs.of(List.of(List.of(original))).logs().getFirst();
    RecordId masked =
        MaskedOrigin.of(new RecordId(first.unit(), 0, first.entry().root()), original, 0, 0);
    FieldRecord cancel =
        of(Op.ADD, 1, "", List.of(masked), 0, Details.NONE.withRole(RecordRole.CANCEL));

    compare(
        logs, logs.of(List.of(List.of(original), List.of(original.copyOf(masked), cancel))), "");
  }

  private static FieldRecord atADepot(
      RandomLogs logs, List<Log> all, List<RecordId> ids, int step) {
    Random dice = logs.random;
    long time = dice.nextInt(8) == 0 ? dice.nextInt(30) : step;
    List<RecordId> some = ids.isEmpty() ? List.of() : List.of(logs.pick(ids));
    if (dice.nextInt(15) == 0) {
      List<Entry> covers =
          all.stream()
              .map(log -> log.first(Math.max(0, log.size() - dice.nextInt(2))).entry())
              .toList();
      List<String> names = Stream.of(label(logs)).filter(name -> !name.isEmpty()).toList();
      Count count = new Count(covers, names, dice.nextBoolean() ? some : List.of(), List.of());
      return of(Op.COUNT, time, "", List.of(), dice.nextInt(9), Details.NONE.withCount(count));
    }
    RecordRole role = dice.nextInt(4) == 0 ? RecordRole.TAKE : RecordRole.PLAIN;
    return of(
        Op.ADD,
        time,
        dice.nextInt(3) == 0 ? label(logs) : "",
        dice.nextInt(12) == 0 ? some : List.of(),
        role == RecordRole.TAKE ? -5 : dice.nextInt(4) - 1,
        Details.NONE.withRole(role).withName(label(logs)));
  }

  private static String label(RandomLogs logs) {
    return logs.pick(FORMS).formatted(90 + logs.random.nextInt(30));
  }

  private static FieldRecord of(
      Op op, long time, String id, List<RecordId> supersedes, int amount, Details details) {
    byte[] value = Integer.toString(amount).getBytes(UTF_8);
    return FieldRecord.of(
        KEY.kind(), KEY.text(), op, time, id, supersedes, value, new byte[0], details);
  }

  private void compare(RandomLogs logs, Cut all, String story) {
    List<Query> queries = queries(logs);
    HeldRecords held = held(all, queries);
    for (int round = 0; round < 3; round++) {
      Cut lower = round == 0 ? all : logs.below(all);
      Cut at = round == 2 ? logs.limited(lower) : lower;
      var whole = new FrontierRecords(held, at.frontier(), at.roster());
      FrontierRecords abridged = whole.abridged();
      for (Query query : queries) {
        assertThat(Merge.answer(query, abridged))
            .as("%s, %s", story, query)
            .isEqualTo(Merge.answer(query, new FrontierRecords(held, at.frontier(), at.roster())));
      }
      SummedAdds summed = abridged.summed(Stream.of(SUM));
      List<PlacedRecord> left = new ArrayList<>(whole.of(SUM).toList());
      left.removeAll(abridged.of(SUM).toList());
      left.sort(
          Comparator.comparingLong((PlacedRecord one) -> one.record().timeMillis())
              .thenComparing(PlacedRecord::id)
              .reversed());
      assertThat(summed.size()).as(story).isEqualTo(left.size());
      assertThat(summed.newest(3).toList())
          .as(story)
          .containsExactlyInAnyOrderElementsOf(left.stream().limit(3).toList());
      summedInAll += left.size();
    }
  }

  private static HeldRecords held(Cut all, List<Query> queries) {
    HeldRecords held = new HeldRecords(queries, Scratch.HEAP);
    for (Log log : all.logs()) {
      HeldLog into = held.begin(log.unit());
      log.records().forEach(record -> held.add(into, record));
    }
    return held;
  }

  private static List<Query> queries(RandomLogs logs) {
    Page page =
        Page.first(1000)
            .in(
                logs.random.nextBoolean()
                    ? QueryVersion.LATEST
                    : logs.pick(List.of(QueryVersion.values())));
    Query values = new Query.Values(KEY, page);
    return List.of(
        values,
        new Query.Doubts(KEY, page),
        new Query.Doubts(Keys.one(KEY.kind(), "A"), page),
        new Query.Overruled(KEY, page),
        new Query.History(KEY, page),
        new Query.Newest(KEY, logs.random.nextInt(30), false, page),
        new Query.Newest(KEY, Long.MAX_VALUE, true, page));
  }
}
