package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.write.IndexHelpers;
import muster.hub.index.write.OmittedRecords;
import muster.hub.index.write.RecordCensus;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Cause;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.RosterChange;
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
      Cut some = seed % 2 == 0 ? logs.all() : logs.upTo(1 + logs.random.nextInt(30));
      Cut all = seed % 3 == 0 ? some : withoutForks(some);
      for (int round = 0; round < 4; round++) {
        FieldRecord one = logs.pick(logs.pick(all.logs()).records());
        Keys keys = round == 0 ? Keys.all(one.kind()) : Keys.one(one.kind(), one.key());
        omittedRecords += omittedAfterComparing(logs, all, keys, "seed " + seed);
      }
    }
    assertThat(omittedRecords).isGreaterThan(20L * SEEDS);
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

  /** Only a copy has the record, and another key's report names the original. */
  @Test
  void aCopyIsTiedToWhatSupersedesItsOrigin() {
    RandomLogs logs = new RandomLogs(0);
    RecordId lost = new RecordId(logs.all().logs().getLast().unit(), 5, Hash.ZERO);
    Cut all =
        logs.of(
            List.of(
                List.of(report("a", List.of()).copyOf(lost)),
                List.of(
                    report("c", List.of()), report("d", List.of()), report("b", List.of(lost)))));
    Keys keys = Keys.one(RandomDetails.KIND, "a");
    assertThat(omittedAfterComparing(logs, all, keys, "a copy")).isEqualTo(2);
  }

  /** One unit imports two versions of a sheet, and another may take the second over. */
  @Test
  void rowsOfOnePlainSheetAreInDoubtIfTheyAreCutOffOrDenied() {
    Set<Cause> causes = EnumSet.noneOf(Cause.class);
    RandomLogs logs = new RandomLogs(0);
    List<FieldRecord> own = List.of(row(0), sheet(0), row(1), sheet(1));
    for (int seed = 0; seed < SEEDS; seed++) {
      boolean revokes = seed % 4 == 0;
      Cut all = logs.of(revokes ? List.of(own, List.of(sheet(1))) : List.of(own));
      Log first = all.logs().stream().filter(log -> log.size() > 1).findFirst().orElseThrow();
      RosterChange change =
          revokes
              ? new RosterChange.Revoke(first.first(logs.random.nextInt(4)).entry())
              : RandomGrants.over(List.of(first), logs.random);
      Cut at = new Cut(all.logs(), all.roster().apply(change.toRecord(0)));
      try (Index index = logs.index(new MemoryHome())) {
        IndexTest.catchUp(index, logs.holdings(all));
        Keys keys = Keys.all(RandomDetails.KIND);
        IndexTest.assertPagesMatch(index, new Query.Values(keys, Page.FIRST), at, "seed " + seed);
        IndexTest.assertPagesMatch(index, new Query.Doubts(keys, Page.FIRST), at, "seed " + seed)
            .forEach(row -> causes.add(((Result.Doubt) row).cause()));
      }
    }
    assertThat(causes).contains(Cause.EXCLUDED_ROW, Cause.PARTLY_DENIED);
  }

  private static FieldRecord row(int part) {
    Details details = Details.NONE.withRow(new SheetRow("s", Hash.of(new byte[] {(byte) part})));
    return FieldRecord.of(
        RandomDetails.KIND,
        "a",
        Op.SET,
        part,
        "",
        List.of(),
        new byte[] {'"', 'x', '"'},
        new byte[0],
        details);
  }

  private static FieldRecord sheet(int part) {
    Hash hash = Hash.of(new byte[] {(byte) part});
    Details details =
        Details.NONE.withSheet(
            new SheetVersion(hash, List.of(hash), List.of(), List.of(), false, List.of()));
    return FieldRecord.of(
        RandomDetails.KIND,
        "s",
        Op.SHEET,
        part,
        "",
        List.of(),
        new byte[] {'{', '}'},
        new byte[0],
        details);
  }

  private static long omittedAfterComparing(RandomLogs logs, Cut all, Keys keys, String story) {
    Holdings held = logs.holdings(all);
    RecordCensus census = new RecordCensus(keys, Scratch.HEAP);
    all.logs().forEach(log -> census.add(log.unit(), 0, log.records()));
    OmittedRecords omitted = census.omitted(held, 1);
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
          IndexTest.assertPagesMatch(index, query, at, story);
        }
      }
    }
    return omitted.count();
  }

  private static FieldRecord report(String key, List<RecordId> supersedes) {
    return FieldRecord.of(
        RandomDetails.KIND, key, Op.SET, 1, "", supersedes, new byte[] {'1'}, new byte[0]);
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
