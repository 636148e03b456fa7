package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.write.IndexHelpers;
import muster.hub.index.write.OmittedRecords;
import muster.hub.index.write.RecordCensus;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.scratch.Scratch;
import muster.protocol.view.Holdings;
import org.junit.jupiter.api.Test;

/** Holds to the merge the reads that leave records or series unread. */
class ShortcutsTwinTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 240);

  @Test
  void anIndexThatOmitsWhatCannotBearOnItsKeysAnswersAsTheMergeDoes() {
    long omittedRecords = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = logsOf(seed);
      Cut all = seed % 3 == 0 ? logs.all() : withoutForks(logs.all());
      Holdings held = logs.holdings(all);
      for (int round = 0; round < 4; round++) {
        FieldRecord some = logs.pick(logs.pick(all.logs()).records());
        Keys keys = round == 0 ? Keys.all(some.kind()) : Keys.one(some.kind(), some.key());
        RecordCensus census = new RecordCensus(keys, Scratch.HEAP);
        all.logs().forEach(log -> census.add(log.unit(), 0, log.records()));
        OmittedRecords omitted = census.omitted(held, 1);
        omittedRecords += omitted.count();
        IndexHelpers helpers =
            new IndexHelpers(Runnable::run, Runnable::run, null, Long.MAX_VALUE, omitted);
        try (Index index = logs.index(new MemoryHome(), helpers)) {
          IndexTest.catchUp(index, held);
          for (Cut at : List.of(all, logs.limited(logs.below(all)))) {
            for (Query query :
                List.of(
                    new Query.Values(keys, Page.FIRST),
                    new Query.History(keys, Page.FIRST),
                    new Query.Doubts(keys, Page.FIRST))) {
              IndexTest.assertPagesMatch(index, query, at, "seed " + seed);
            }
          }
        }
      }
    }
    assertThat(omittedRecords).isGreaterThan(50L * SEEDS);
  }

  @Test
  void tablesAndHistoriesOfATimeAreThoseOfTheMerge() {
    Keys keys = Keys.all(RandomDetails.KIND);
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = logsOf(seed);
      Cut all = seed % 2 == 0 ? logs.all() : withoutForks(logs.all());
      try (Index index = logs.index(new MemoryHome())) {
        IndexTest.catchUp(index, logs.holdings(all));
        for (Cut at : List.of(all, logs.below(all), logs.limited(all))) {
          long after = logs.random.nextInt(logs.pick(List.of(10, 100)));
          Filter times = Filter.NONE.between(after, logs.random.nextBoolean() ? null : after + 9);
          for (Query query :
              List.of(
                  new Query.Values(keys, Page.first(logs.pick(List.of(2, 20)))),
                  new Query.Doubts(keys, Page.FIRST),
                  new Query.Select(
                      keys, true, times, null, Page.first(logs.pick(List.of(3, 1000)))))) {
            IndexTest.assertPagesMatch(index, query, at, "seed " + seed);
          }
        }
      }
    }
  }

  private static RandomLogs logsOf(int seed) {
    return switch (seed % 5) {
      case 0 -> new RandomLogs(seed);
      case 1 -> RandomLogs.withDetails(seed);
      case 2 -> RandomLogs.withMaskedOrigins(seed);
      default -> RandomLogs.withFields(seed);
    };
  }

  private static Cut withoutForks(Cut cut) {
    Set<Long> units = new HashSet<>();
    List<Log> logs = cut.logs().stream().filter(log -> units.add(log.unit())).toList();
    return new Cut(logs, cut.roster());
  }
}
