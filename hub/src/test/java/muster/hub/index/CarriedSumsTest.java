package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.kv.MemoryHome;
import muster.proof.legacy.Carry;
import muster.proof.legacy.CountTime;
import muster.proof.legacy.DoubleCounts;
import muster.proof.legacy.SeenSum;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Restatement;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;

/**
 * Holds the index to the merge on one sum, whose first three units have one name in turn. The logs
 * are short and the amounts alike, so that copies often pass for what a correction saw.
 */
class CarriedSumsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 300);
  private static final int HOLDERS = 3;
  private static final Keys KEY = Keys.one("road", "a");

  private final List<Log> branches = new ArrayList<>();
  private RandomLogs logs;
  private Random random;
  private List<UnitInfo> units;

  @Test
  void theIndexFindsTheDoubtsThatTheMergeDoes() {
    int inDoubt = 0;
    int reads = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      write(seed, this::record);
      Index index = logs.index(new MemoryHome());
      IndexTest.catchUp(index, logs.holdings(cut(branches, roster(0))));
      for (int i = 0; i < 12; i++, reads++) {
        Query query =
            new Query.Doubts(
                random.nextBoolean() ? KEY : Keys.all("road"), Page.FIRST, DoubtRules.THIRD);
        Cut at = someCut(HOLDERS - 1);
        IndexTest.assertPagesMatch(index, query, at, "seed " + seed);
        inDoubt += at.merge(query).results().isEmpty() ? 0 : 1;
      }
    }
    assertThat(inDoubt).isBetween(reads / 5, reads * 19 / 20);
  }

  @Test
  void andTheSameReportsWhereUndosHaveSaidSomeAgain() {
    int inherited = 0;
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      write(seed, this::report);
      Index index = logs.index(new MemoryHome());
      IndexTest.catchUp(index, logs.holdings(cut(branches, roster(0))));
      for (int i = 0; i < 4; i++) {
        Cut at = someCut(i % HOLDERS);
        for (Query query :
            List.of(
                new Query.Values(KEY, Page.FIRST),
                new Query.Values(Keys.all("road"), Page.FIRST),
                new Query.History(KEY, Page.FIRST),
                new Query.Overruled(KEY, Page.FIRST),
                new Query.Doubts(KEY, Page.FIRST, DoubtRules.THIRD),
                new Query.Unit(logs.pick(units).id(), 2, Page.FIRST))) {
          IndexTest.assertPagesMatch(index, query, at, "seed " + seed);
        }
        inherited += hasMarkByOriginal(at) ? 1 : 0;
      }
    }
    assertThat(inherited).isGreaterThan(SEEDS / 10);
  }

  private static boolean hasMarkByOriginal(Cut at) {
    List<Report> all =
        at.merge(new Query.History(Keys.all("road"), Page.FIRST)).results().stream()
            .map(Report.class::cast)
            .toList();
    return all.stream()
        .filter(Report::superseded)
        .anyMatch(one -> all.stream().noneMatch(other -> other.supersedes().contains(one.id())));
  }

  private FieldRecord report(Log own) {
    List<RecordId> original = lastOf(random.nextInt(6) > 0 ? somePrefix(own) : somePrefix(0));
    String id =
        original.isEmpty() ? "" : Restatement.requestId("0".repeat(16), original.getFirst());
    return FieldRecord.of(
        "road",
        random.nextInt(4) == 0 ? "b" : "a",
        Op.SET,
        random.nextInt(3),
        id,
        random.nextBoolean() ? List.of() : lastOf(somePrefix(random.nextInt(HOLDERS + 1))),
        Integer.toString(random.nextInt(2)).getBytes(UTF_8),
        new byte[0]);
  }

  private static List<RecordId> lastOf(Log log) {
    return log.size() == 0
        ? List.of()
        : List.of(new RecordId(log.unit(), log.size() - 1, log.entry().root()));
  }

  private void write(int seed, Function<Log, FieldRecord> next) {
    logs = new RandomLogs(seed);
    random = logs.random;
    units = logs.all().roster().units();
    branches.clear();
    for (int unit : new int[] {HOLDERS, 0, 1, 2, HOLDERS, random.nextInt(units.size())}) {
      Log log = somePrefix(unit);
      Carry carry = null;
      if (unit > 0 && unit < HOLDERS && log.size() == 0 && random.nextInt(4) > 0) {
        var step =
            new Carry.Step(
                units.get(random.nextInt(unit)).id(), random.nextInt(5), random.nextInt(4));
        carry = new Carry(List.of(step));
      }
      for (int left = random.nextInt(5); left > 0; left--) {
        FieldRecord record = next.apply(log);
        log = plus(log, carry != null && log.size() == 0 ? carry.tag(record) : record);
      }
      branches.add(log);
    }
  }

  private FieldRecord record(Log own) {
    String sheet = sheet();
    int row = random.nextInt(3);
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> add("import:" + sheet + ":" + row, List.of(), new byte[0]);
      case 3 -> {
        Log rows = random.nextBoolean() ? own : somePrefix(random.nextInt(HOLDERS));
        byte[] successor = DoubleCounts.undoBlob(sheet());
        yield add("import:" + sheet + ":undo:" + row, lastOf(rows), successor);
      }
      case 4 -> add("resolve:%016x:0".formatted(random.nextLong()), List.of(), seen().encode());
      default -> add("", List.of(), new byte[0]);
    };
  }

  private String sheet() {
    return "%016x%s".formatted(random.nextInt(2), random.nextInt(4) == 0 ? "ab" : "");
  }

  private SeenSum seen() {
    Cut at = someCut(random.nextInt(HOLDERS));
    List<Result> sums = at.merge(new Query.Values(KEY, Page.FIRST)).results();
    return SeenSum.of(
        sums.isEmpty() ? List.of() : ((Result.Sum) sums.getFirst()).parts(),
        at.frontier(),
        at.roster(),
        CountTime.of(random.nextInt(3)));
  }

  private Cut someCut(int successions) {
    return cut(
        branches.stream().map(log -> random.nextInt(3) > 0 ? log : somePrefix(log)).toList(),
        roster(successions));
  }

  private Roster roster(int successions) {
    Roster roster = logs.all().roster().at(1);
    for (int i = 0; i < units.size(); i++) {
      boolean succeeds = i > 0 && i <= successions;
      if (succeeds) {
        Entry cutOff = somePrefix(i - 1).entry();
        roster = roster.apply(new RosterChange.Revoke(cutOff).toRecord(0));
      }
      var unit =
          new RosterChange.NewUnit("u" + (succeeds ? 0 : i), "", units.get(i).key(), List.of(0));
      roster = roster.apply(new RosterChange.EnrolUnits(List.of(unit)).toRecord(0));
    }
    return roster;
  }

  private Log somePrefix(int unit) {
    long id = units.get(unit).id();
    List<Log> own = branches.stream().filter(log -> log.unit() == id).toList();
    return own.isEmpty() ? new Log(id, List.of(), List.of()) : somePrefix(logs.pick(own));
  }

  private Log somePrefix(Log log) {
    return log.first(random.nextInt(log.size() + 1));
  }

  private static Cut cut(List<Log> logs, Roster roster) {
    return RandomLogs.cut(logs.stream().filter(log -> log.size() > 0).toList(), roster);
  }

  private static Log plus(Log log, FieldRecord record) {
    Log longer = new Log(log.unit(), new ArrayList<>(log.records()), new ArrayList<>(log.roots()));
    longer.records().add(record);
    longer.roots().add(Peaks.EMPTY.appendAll(FieldRecord.leafHashes(longer.records())).root());
    return longer;
  }

  private FieldRecord add(String requestId, List<RecordId> supersedes, byte[] blob) {
    return FieldRecord.of(
        KEY.kind(),
        KEY.text(),
        Op.ADD,
        random.nextInt(8) == 0 ? 0 : 1,
        requestId,
        supersedes,
        "1".getBytes(UTF_8),
        blob);
  }
}
