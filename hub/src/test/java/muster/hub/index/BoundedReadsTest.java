package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.format.Tuning;
import muster.hub.index.write.IndexHelpers;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Restatement;
import muster.proof.merge.Result;
import muster.proof.merge.RowSummary;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A read's work must not follow the length of a key's history. It is counted in what the read takes
 * from the store and the replica, for one history and for another that is sixteen times as long.
 */
class BoundedReadsTest {
  private static final int SHORT = 2_000;
  private static final int LONG = 16 * SHORT;
  private static final Tuning TUNING = new Tuning(2_000, 30, 60, 128);
  private static final Keys KEY = Keys.one("stock", "water");
  private static final Page PAGE = Page.first(10);
  private static final Hash PART = new Hash(0, 0, 0, 1);

  private static final List<Query> READS =
      List.of(
          new Query.Values(KEY, PAGE),
          new Query.Values(Keys.all("stock"), PAGE),
          new Query.Contested(Keys.all("stock"), PAGE),
          new Query.Overruled(KEY, PAGE),
          new Query.History(KEY, PAGE),
          new Query.Counts(KEY, PAGE),
          new Query.Doubts(KEY, PAGE, DoubtRules.THIRD),
          new Query.Doubts(Keys.all("stock"), PAGE, DoubtRules.THIRD),
          new Query.Doubts(Keys.one("stock", "Water"), PAGE, DoubtRules.THIRD),
          new Query.Newest(KEY, Long.MAX_VALUE, false, PAGE),
          new Query.Newest(KEY, SHORT / 2, true, PAGE));

  /** Histories of about {@code n} records, of which only a few bear on others. */
  enum Plain {
    LATE_REPORT(w -> w.append(0, w.n, i -> set(i, i)).append(0, 1, _ -> set(-1, w.n - 50))),
    REPORTS_IN_ANY_ORDER(w -> w.append(0, w.n, i -> set(i, i * 7919L % w.n))),
    LAST_REPORT_WITHDRAWN(
        w -> w.append(0, w.n, i -> set(i, i)).append(0, 1, _ -> note(w.id(0, w.n - 1)))),
    SETTLED_HALF_WAY(
        w -> w.append(0, w.n, i -> set(i, -i)).append(1, 1, _ -> note(w.id(0, w.n / 2)))),
    FORKED_REPORTS(
        w -> w.append(0, w.n, i -> set(i, i)).fork(0, w.n / 2, w.n / 2, i -> set(-i, -i))),
    PHONES_SETTLED_HALF_WAY(
        w -> w.append(0, w.n, i -> byPhone(i)).append(1, 1, _ -> note(w.id(0, w.n / 2)))),
    REVOKED_REPORTS(w -> w.append(0, w.n, i -> set(i, -i)).revoke(0, w.n / 3)),
    COUNTED(w -> w.append(0, w.n, i -> add(i)).append(1, 1, _ -> w.count(w.n / 2, w.n / 2 - 1))),
    COUNTED_WITH_LATE_ADDS(
        w -> w.append(0, w.n, i -> add(i)).append(1, 1, _ -> w.count(w.n / 2, w.n))),
    COUNTED_AGAIN_AND_AGAIN(
        w -> w.append(0, w.n, i -> add(i)).append(1, w.n / 2, i -> w.count(i + 1, i))),
    NAMED_AND_COUNTED(
        w -> w.append(0, w.n, i -> named(add(i), i)).append(1, 1, _ -> w.count(w.n / 2, 0))),
    FORKED_AND_REVOKED_SUM(
        w -> w.append(0, w.n, i -> add(i)).fork(0, w.n / 2, w.n, i -> add(-i)).revoke(0, w.n - 9)),
    CUT_OFF_LACKED(w -> w.append(0, w.n, i -> add(i)).revoke(0, w.n).keep(0, w.n - 9)),
    TAKES(w -> w.append(0, w.n, i -> add(i).with(Details.NONE.withRole(RecordRole.TAKE)))),
    LONG_SHEET(w -> w.append(0, w.n, i -> row(add(i))).append(0, 1, _ -> sheet(PART))),
    UNDONE_SHEET_OF_REPORTS(w ->
        w.append(0, 1, i -> set(i, i))
            .append(0, w.n, i -> row(set(i, i)))
            .append(0, 1, _ -> sheet())),
    UNDONE_SHEET_OF_ENTRIES(w -> w.append(0, w.n, i -> row(entry(i))).append(0, 20, i -> entry(i))),
    RETRIED_ENTRY(w -> w.append(0, w.n, _ -> withId(entry(0), 0)).append(0, 20, i -> entry(i))),
    OLD_IMPORT_AND_CORRECTION(w ->
        w.append(0, w.n, i -> withId(add(i), "import:0123456789abcdef:" + i))
            .append(1, 1, i -> withId(add(i), "resolve:0123456789abcdef:0")));

    @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
    private final UnaryOperator<Writer> story;

    Plain(UnaryOperator<Writer> story) {
      this.story = story;
    }
  }

  /** Histories whose records must each be judged once, mostly since they bear on another. */
  enum Entangled {
    IDS_SENT_AGAIN_AFTER_A_RESTORE(
        w -> w.append(0, w.n, i -> withId(add(i), i)).fork(0, 0, w.n, i -> withId(add(i + 1), i))),
    REPORTS_SENT_AGAIN_AFTER_A_RESTORE(w ->
        w.append(0, w.n, i -> withId(set(i, i), i)).fork(0, 0, w.n, i -> withId(set(i, -i), i))),
    NAMES_AT_TWO_UNITS(
        w -> w.append(0, w.n, i -> named(add(i), i)).append(1, w.n, i -> named(add(i), i))),
    NAMES_AT_A_REVOKED_UNIT(w ->
        w.append(0, w.n, i -> named(add(i), i))
            .append(1, w.n, i -> named(add(i), i))
            .revoke(0, w.n / 2)),
    ONE_NAME_FOR_ALL(w -> w.append(0, w.n, i -> named(add(i), 0))),
    DATED_FAR_AHEAD_NOW_AND_THEN(w -> w.append(0, w.n, i -> add(i % 10 == 0 ? 1L << 40 : i % 900))),
    CARRIED(w -> w.append(0, w.n, i -> add(i)).append(1, w.n, i -> add(i).copyOf(w.id(0, i)))),
    ENCRYPTED_LATE_BESIDE_THE_ORIGINALS(w ->
        w.append(0, w.n, i -> add(i))
            .fork(0, 0, w.n, i -> add(i).copyOf(MaskedOrigin.of(w.id(0, i), add(i), 0, 0)))),
    ENTRIES_ALL_SUPERSEDED(
        w -> w.append(0, w.n, i -> entry(i)).append(1, w.n, i -> note(w.id(0, i))));

    @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
    private final UnaryOperator<Writer> story;

    Entangled(UnaryOperator<Writer> story) {
      this.story = story;
    }
  }

  /** Writes a history, and reads it through an index that counts its work. */
  private static final class Writer {
    final int n;
    private final RandomLogs logs = new RandomLogs(0);
    private final FlakyHome home = new FlakyHome();
    private final Index index = new Index(home, TUNING, IndexHelpers.NONE);
    private final List<Log> branches = new ArrayList<>();
    private final List<Log> unread = new ArrayList<>();
    private Roster roster = logs.all().roster();

    Writer(int n) {
      this.n = n;
      roster.units().forEach(unit -> branches.add(new Log(unit.id(), List.of(), List.of())));
    }

    Writer append(int unit, int count, IntFunction<FieldRecord> next) {
      branches.set(
          unit, branches.get(unit).plus(IntStream.range(0, count).mapToObj(next).toList()));
      return this;
    }

    Writer fork(int unit, int at, int count, IntFunction<FieldRecord> next) {
      branches.add(
          branches.get(unit).first(at).plus(IntStream.range(0, count).mapToObj(next).toList()));
      return this;
    }

    Writer revoke(int unit, int size) {
      roster =
          roster.apply(new RosterChange.Revoke(branches.get(unit).first(size).entry()).toRecord(0));
      return this;
    }

    /** Reads go by only so much of a log, though the index has it all. */
    Writer keep(int unit, int size) {
      unread.add(branches.get(unit));
      branches.set(unit, branches.get(unit).first(size));
      return this;
    }

    RecordId id(int unit, int position) {
      return new RecordId(
          branches.get(unit).unit(), position, branches.get(unit).roots().get(position));
    }

    /** Of the first records of unit 0. */
    FieldRecord count(int covered, long timeMillis) {
      Count count = Count.covering(List.of(branches.getFirst().first(covered).entry()));
      return record(KEY.text(), Op.COUNT, timeMillis, "5", Details.NONE.withCount(count));
    }

    /** A step in the store counts as 100 bytes, and a record of the replica as 1,000. */
    List<Long> workOfEachRead() {
      List<Log> held = Stream.concat(branches.stream(), unread.stream()).toList();
      IndexTest.catchUp(index, logs.holdings(RandomLogs.cut(held, roster)));
      Cut at = RandomLogs.cut(branches, roster);
      List<Long> work = new ArrayList<>();
      for (Query query : READS) {
        long before = workSoFar();
        assertThat(index.answer(query, at.frontier(), at.roster())).isNotNull();
        work.add(workSoFar() - before);
      }
      return work;
    }

    private long workSoFar() {
      return home.bytesRead + 100L * home.cursorMoves + 1_000L * logs.recordsRead.get();
    }
  }

  @ParameterizedTest
  @EnumSource
  void evenTheFirstReadOfAPlainHistoryIsBounded(Plain history) {
    assertBounded(n -> history.story.apply(new Writer(n)).workOfEachRead());
  }

  @ParameterizedTest
  @EnumSource
  void recordsThatBearOnEachOtherAreJudgedOnceAndNotAtEachRead(Entangled history) {
    assertBounded(n -> {
      Writer writer = history.story.apply(new Writer(n));
      writer.workOfEachRead();
      writer.append(2, 1, _ -> note(writer.id(0, n / 4))).append(1, 1, i -> add(i));
      return writer.workOfEachRead();
    });
  }

  @Test
  void theFirstReadOfARestoredUnitsRetriesReadsNoneOfThem() {
    IntFunction<FieldRecord> retried = i -> withId(add(i), i);
    Writer writer = new Writer(SHORT).append(0, 1, i -> add(i)).append(0, SHORT, retried);
    writer.fork(0, 0, SHORT, retried);
    Cut at = RandomLogs.cut(writer.branches, writer.roster);
    IndexTest.catchUp(writer.index, writer.logs.holdings(at));
    long before = writer.logs.recordsRead.get();

    Query values = new Query.Values(KEY, PAGE);
    assertThat(writer.index.answer(values, at.frontier(), at.roster())).isEqualTo(at.merge(values));

    assertThat(writer.logs.recordsRead.get() - before).isLessThan(10);
  }

  @Test
  void ofReportsThatCameInReverseEachPhonesNewestAndItsLastSixteenStand() {
    Writer writer = new Writer(SHORT).append(0, SHORT, BoundedReadsTest::byPhone);
    Cut at = RandomLogs.cut(writer.branches, writer.roster);
    IndexTest.catchUp(writer.index, writer.logs.holdings(at));

    Result value =
        writer
            .index
            .answer(new Query.Values(KEY, PAGE), at.frontier(), at.roster())
            .results()
            .getFirst();

    assertThat(((Result.Latest) value).candidates())
        .extracting(one -> (int) one.id().position())
        .containsExactlyElementsOf(
            IntStream.range(0, SHORT).filter(i -> i < 5 || i >= SHORT - 5 * 16).boxed().toList());
  }

  @Test
  void aPageOfRestatementsFollowsTheirChainOnce() {
    Writer writer = new Writer(300).append(0, 1, i -> set(i, i));
    for (int i = 0; i < writer.n; i++) {
      String id = Restatement.requestId("0123456789abcdef", writer.id(0, i));
      writer.append(0, 1, _ -> withId(set(0, 0), id));
    }
    Cut at = RandomLogs.cut(writer.branches, writer.roster);
    IndexTest.catchUp(writer.index, writer.logs.holdings(at));
    long before = writer.home.cursorMoves + writer.logs.recordsRead.get();

    writer.index.answer(new Query.History(KEY, Page.FIRST), at.frontier(), at.roster());

    assertThat(writer.home.cursorMoves + writer.logs.recordsRead.get() - before)
        .isLessThan(20L * writer.n);
  }

  @Test
  void aMistypedKeyDoesNotHaveACountReadTheLogThatItLooksLike() {
    Writer writer =
        new Writer(LONG)
            .append(0, LONG, i -> withId(entry(i), i))
            .append(1, 1, i -> record("Water", Op.LOG, i, "1", null));
    Cut at = RandomLogs.cut(writer.branches, writer.roster);
    IndexTest.catchUp(writer.index, writer.logs.holdings(at));
    Query count = new Query.Select(Keys.all("stock"), false, Filter.NONE, Grouping.COUNT, PAGE);
    writer.index.answer(count, at.frontier(), at.roster());
    long before = writer.logs.recordsRead.get();

    RowSummary summary = writer.index.answer(count, at.frontier(), at.roster()).summary();

    assertThat(summary.groups().getFirst().count()).isEqualTo(LONG + 1);
    assertThat(summary.doubted()).containsExactly("Water", "water");
    assertThat(writer.logs.recordsRead.get() - before).isLessThan(SHORT);
  }

  /** Reading it all would take sixteen times the work. A deeper tree and chance may take four. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveriesThatAreMendedFromOneNameCostInProportion(boolean amountsDiffer) {
    IntFunction<FieldRecord> load =
        i -> record(KEY.text(), Op.ADD, i, Integer.toString(amountsDiffer ? i + 1 : 1), null);
    IntFunction<Long> work =
        n -> {
          Writer writer = new Writer(n);
          writer.append(0, n, i -> named(load.apply(i), 0));
          writer.append(0, n, i -> named(load.apply(i), i + 1).listing(List.of(writer.id(0, i))));
          return writer.workOfEachRead().getFirst();
        };

    assertThat(work.apply(2_400)).isLessThan(20 * work.apply(300) + 20_000);
  }

  private static void assertBounded(IntFunction<List<Long>> workAtLength) {
    List<Long> little = workAtLength.apply(SHORT);
    List<Long> much = workAtLength.apply(LONG);
    for (int i = 0; i < READS.size(); i++) {
      assertThat(much.get(i)).as("%s", READS.get(i)).isLessThan(4 * little.get(i) + 20_000);
    }
  }

  private static FieldRecord set(int value, long timeMillis) {
    return record(KEY.text(), Op.SET, timeMillis, Integer.toString(value), null);
  }

  private static FieldRecord add(long timeMillis) {
    return record(KEY.text(), Op.ADD, timeMillis, "1", null);
  }

  private static FieldRecord entry(long timeMillis) {
    return record(KEY.text(), Op.LOG, timeMillis, "1", null);
  }

  private static FieldRecord note(RecordId superseded) {
    return FieldRecord.of(
        "note", "", Op.LOG, 0, "", List.of(superseded), new byte[] {'1'}, new byte[0]);
  }

  private static FieldRecord sheet(Hash... parts) {
    var version = new SheetVersion(PART, List.of(parts), List.of(), List.of(), false, List.of());
    return record("ledger", Op.SHEET, 0, "1", Details.NONE.withSheet(version));
  }

  private static FieldRecord row(FieldRecord record) {
    return record.with(Details.NONE.withRow(new SheetRow("ledger", PART)));
  }

  private static FieldRecord byPhone(int i) {
    Device phone = new Device(1 + i % 5, -i, i % 3 == 0 ? Long.valueOf(i) : null);
    return set(i, i).with(Details.NONE.withName("uuid:" + i).withDevice(phone));
  }

  private static FieldRecord named(FieldRecord record, int number) {
    return record.with(Details.NONE.withName("WB-" + number));
  }

  private static FieldRecord withId(FieldRecord record, Object id) {
    return FieldRecord.of(
        record.kind(),
        record.key(),
        record.op(),
        record.timeMillis(),
        id.toString(),
        List.of(),
        record.value(),
        record.blob());
  }

  private static FieldRecord record(
      String key, Op op, long timeMillis, String value, Details details) {
    return FieldRecord.of(
        KEY.kind(),
        key,
        op,
        timeMillis,
        "",
        List.of(),
        value.getBytes(UTF_8),
        new byte[0],
        details);
  }
}
