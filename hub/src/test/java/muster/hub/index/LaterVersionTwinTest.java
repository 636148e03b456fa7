package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.kv.MemoryHome;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Cause;
import muster.proof.merge.Citations;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Refs;
import muster.proof.merge.Result;
import muster.proof.merge.TakeIds;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.Test;

/**
 * Holds the index to the merge on the doubts that versions 3 and 4 bring. Records arrive one at a
 * time, and all versions are asked in turn, so that no kept verdict may go stale or serve the wrong
 * one.
 */
class LaterVersionTwinTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 32);
  private static final String KIND = RandomDetails.KIND;
  private static final List<String> NAMES =
      List.of("WB-1", "WB-1", "wb-1", "WB 01", "T-2", "pending", "f");

  /** How often each cause was given for a row that is in no doubt by version 2. */
  private final Map<Cause, Integer> added = new EnumMap<>(Cause.class);

  /** The same for one that is in no doubt by version 3. */
  private final Map<Cause, Integer> addedByFourth = new EnumMap<>(Cause.class);

  @Test
  void onWaybillsThatMoveBetweenKeys() {
    play(
        SEEDS,
        20,
        1,
        (logs, ids) -> logs.random.nextInt(9) == 0 ? count(logs, ids) : load(logs, ids));

    requireSeen(added, Cause.UNSURE_NAME, Cause.DISPUTED_MOVE);
  }

  @Test
  void onWaybillsThatCountsInclude() {
    List<String> names = List.of("WB-100", "WB 100", "wb-0100", "100", "T-100", "7", "WB-7");
    play(
        SEEDS,
        8,
        1,
        (logs, ids) -> {
          FieldRecord one = logs.random.nextBoolean() ? count(logs, ids) : load(logs, ids);
          Count count = one.details().count();
          List<String> name = List.of(logs.pick(names));
          return one.with(
              count == null
                  ? Details.NONE.withName(name.getFirst())
                  : Details.NONE.withCount(new Count(count.covers(), name, List.of(), List.of())));
        });

    requireSeen(addedByFourth, Cause.ENTERED_TWICE);
  }

  @Test
  void onRowsThatCiteWhatCountsInclude() {
    play(SEEDS, 10, 1, LaterVersionTwinTest::aroundIncludedWaybill);

    requireSeen(addedByFourth, Cause.ENTERED_TWICE);
  }

  @Test
  void onSheetsBesideTakesAndCounts() {
    play(
        2 * SEEDS,
        20,
        1,
        (logs, ids) ->
            switch (logs.random.nextInt(9)) {
              case 0 -> count(logs, ids);
              case 1 -> load(logs, ids);
              case 2 -> take();
              case 3, 4 -> sheet(logs);
              default -> row(logs);
            });

    requireSeen(added, Cause.ENTERED_TWICE, Cause.RIVAL_VERSIONS, Cause.PRESUMED_COUNTED);
  }

  @Test
  void onTrucksAndTheirReceipts() {
    play(
        SEEDS,
        20,
        1,
        (logs, ids) -> logs.random.nextInt(15) == 0 ? count(logs, ids) : truck(logs, ids));
    requireSeen(
        addedByFourth,
        Cause.DISPUTED_CANCEL,
        Cause.UNSURE_NAME,
        Cause.REUSED_ID,
        Cause.ENTERED_TWICE,
        Cause.LOOK_ALIKE);
  }

  @Test
  void onTwoSheetsThatChange() {
    play(
        3 * SEEDS,
        20,
        1,
        (logs, ids) ->
            switch (logs.random.nextInt(12)) {
              case 0 -> count(logs, ids);
              case 1 -> load(logs, ids);
              default -> ofTwoSheets(logs);
            });
    requireSeen(addedByFourth, Cause.DROPPED_ROW, Cause.IMPORTED_TWICE, Cause.PRESUMED_COUNTED);
  }

  @Test
  void onLateCopies() {
    play(SEEDS / 2, 20, 1, LaterVersionTwinTest::aroundLateCopy);
    requireSeen(addedByFourth, Cause.UNMATCHED_ID);
  }

  /** The longer ones pass the number of reports that are compared. */
  @Test
  void onPhonesWithLongHistories() {
    play(SEEDS / 8, 100, 10, (logs, ids) -> report(logs, ids, 12));
    play(SEEDS / 8, 700, 175, (logs, ids) -> report(logs, ids, 2));

    requireSeen(added, Cause.HIDDEN_REPORT);
  }

  private void requireSeen(Map<Cause, Integer> added, Cause... causes) {
    for (Cause cause : causes) {
      assertThat(added.getOrDefault(cause, 0)).as("%s among %s", cause, added).isGreaterThan(5);
    }
  }

  private void play(
      int seeds, int steps, int stride, BiFunction<RandomLogs, List<RecordId>, FieldRecord> next) {
    for (int seed = 0; seed < seeds; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Roster roster = logs.upTo(0).roster();
      List<Log> all = new ArrayList<>();
      roster.units().stream()
          .limit(2)
          .forEach(unit -> all.add(new Log(unit.id(), List.of(), List.of())));
      List<RecordId> ids = new ArrayList<>();
      Index index = logs.index(new MemoryHome());
      Cut before = null;
      for (int step = 0; step < steps; step++) {
        int writer = step < all.size() ? step : logs.random.nextInt(all.size());
        all.set(writer, all.get(writer).plus(List.of(next.apply(logs, ids))));
        Entry end = all.get(writer).entry();
        ids.add(new RecordId(end.unit(), end.size() - 1, end.root()));
        if (step >= all.size() && (step + 1) % stride == 0) {
          Cut at = RandomLogs.cut(List.copyOf(all), roster);
          IndexTest.catchUp(index, logs.holdings(at));
          compare(index, at, "seed " + seed);
          if (before != null && step % 4 == 0) {
            compare(index, before, "seed " + seed + ", a record back");
          }
          before = at;
        }
      }
    }
  }

  private void compare(Index index, Cut at, String story) {
    Keys all = Keys.all(KIND);
    List<Result> second = doubts(index, all, QueryVersion.V2, at, story);
    List<Result> third = doubts(index, all, QueryVersion.V3, at, story);
    tally(third, second, added);
    tally(doubts(index, all, QueryVersion.V4, at, story), third, addedByFourth);
    Keys one = Keys.one(KIND, "b");
    tally(
        doubts(index, one, QueryVersion.V4, at, story),
        doubts(index, one, QueryVersion.V3, at, story),
        addedByFourth);
    IndexTest.assertPagesMatch(
        index, new Query.Select(all, false, Filter.NONE, null, Page.FIRST), at, story);
    for (String name : List.of("Wb-1", "0100")) {
      IndexTest.assertPagesMatch(index, new Query.Named(all, name, Page.first(3)), at, story);
    }
  }

  private static List<Result> doubts(
      Index index, Keys keys, QueryVersion version, Cut at, String story) {
    return IndexTest.assertPagesMatch(
        index, new Query.Doubts(keys, Page.FIRST.in(version)), at, story);
  }

  private static void tally(List<Result> later, List<Result> earlier, Map<Cause, Integer> counts) {
    List<Result> before = earlier.stream().map(row -> ((Result.Doubt) row).subject()).toList();
    later.stream()
        .map(Result.Doubt.class::cast)
        .filter(doubt -> !before.contains(doubt.subject()))
        .forEach(doubt -> counts.merge(doubt.cause(), 1, Integer::sum));
  }

  private static FieldRecord truck(RandomLogs logs, List<RecordId> ids) {
    String key = logs.pick(List.of("a", "a", "b", "B."));
    String ref = logs.pick(List.of("T-100", "T-100", "T0100", "100", "SOON-1", "1"));
    Details named = Details.NONE.withName(logs.pick(List.of(ref, ref, "100", "soon 1")));
    // A take of release 0.5.0 has no marks in its blob.
    byte[] marks =
        Refs.Marks.of(logs.random.nextInt(4) == 0 ? "" : ref, BigInteger.valueOf(5)).blob();
    return switch (logs.random.nextInt(8)) {
      case 0, 1, 2 ->
          FieldRecord.of(
              KIND,
              key,
              Op.ADD,
              8 + logs.random.nextInt(3),
              TakeIds.ofSubtraction(ref, KIND, key),
              List.of(),
              "-5".getBytes(UTF_8),
              marks,
              Details.NONE.withRole(RecordRole.TAKE));
      case 3, 4 ->
          record(key, Op.ADD, "", some(logs, ids), "0", Details.NONE.withRole(RecordRole.CANCEL));
      default -> record(key, Op.ADD, "", List.of(), logs.pick(List.of("5", "5", "7", "-5")), named);
    };
  }

  /** Rows are dated on both sides of a count. */
  private static FieldRecord ofTwoSheets(RandomLogs logs) {
    String sheet = logs.pick(List.of("s", "s", "t"));
    if (logs.random.nextInt(3) == 0) {
      Hash part = part(logs);
      List<Integer> sample = logs.pick(List.of(List.of(), List.of(1), List.of(0, 1)));
      SheetVersion version =
          new SheetVersion(part, List.of(part), List.of(), List.of(), false, sample);
      return record(sheet, Op.SHEET, "", List.of(), "{}", Details.NONE.withSheet(version));
    }
    Details details =
        Details.NONE
            .withRow(new SheetRow(sheet, part(logs)))
            .withName(
                logs.pick(
                    List.of(
                        "",
                        "WB-1",
                        "WB-1",
                        "WB-1",
                        "MadeByAnImportOfRow" + logs.random.nextInt(2))));
    byte[] blob =
        Citations.blob(
            new byte[0],
            logs.pick(List.of(List.of(), List.of(), List.of(Citations.digestOf("t-2")))));
    long timeMillis = logs.pick(List.of(0L, 9L));
    return FieldRecord.of(
        KIND, "a", Op.ADD, timeMillis, "", List.of(), "5".getBytes(UTF_8), blob, details);
  }

  /** A count that includes a waybill, a row that cites one, or that row's sheet. */
  private static FieldRecord aroundIncludedWaybill(RandomLogs logs, List<RecordId> ids) {
    String waybill = logs.pick(List.of("WB-100", "WB-100", "WB 0100", "100", "7", "WB-7"));
    if (ids.isEmpty()) {
      SheetVersion version =
          new SheetVersion(Hash.ZERO, List.of(Hash.ZERO), List.of(), List.of(), false, List.of());
      return record("s", Op.SHEET, "", List.of(), "{}", Details.NONE.withSheet(version));
    }
    if (logs.random.nextBoolean()) {
      FieldRecord count = count(logs, ids);
      List<Entry> covers = Objects.requireNonNull(count.details().count()).covers();
      return count.with(
          Details.NONE.withCount(new Count(covers, List.of(waybill), List.of(), List.of())));
    }
    Details details =
        Details.NONE
            .withRow(new SheetRow("s", Hash.ZERO))
            .withName(logs.pick(List.of("", waybill + "/" + ids.size())));
    byte[] blob = Citations.blob(new byte[0], List.of(Citations.digestOf(waybill)));
    return FieldRecord.of(KIND, "a", Op.ADD, 9, "", List.of(), "5".getBytes(UTF_8), blob, details);
  }

  /** A late copy, or a record that lists an unknown id in the place of one. */
  private static FieldRecord aroundLateCopy(RandomLogs logs, List<RecordId> ids) {
    Op op = logs.pick(List.of(Op.SET, Op.ADD, Op.LOG));
    FieldRecord plain = record("a", op, "", List.of(), "5", Details.NONE);
    if (ids.isEmpty()) {
      return plain;
    }
    RecordId old = new RecordId(ids.getFirst().unit(), logs.random.nextInt(4), Hash.ZERO);
    return switch (logs.random.nextInt(4)) {
      case 0 -> record("b", op, "", some(logs, ids), "5", Details.NONE);
      case 1 -> record("b", op, "", List.of(old), "5", Details.NONE);
      default ->
          record(
              "a",
              op,
              "",
              List.of(),
              "5",
              Details.NONE.withOrigin(MaskedOrigin.of(old, plain, 0, 0)));
    };
  }

  private static FieldRecord load(RandomLogs logs, List<RecordId> ids) {
    String id = logs.pick(List.of("", "", "phone/%d/f/rabcdef/1", "phone/%d/g/rabcdef/1"));
    return record(
        logs.pick(List.of("a", "a", "b", "c")),
        Op.ADD,
        id.replace("%d", "" + logs.random.nextInt(20)),
        some(logs, ids),
        logs.pick(List.of("0", "5", "5", "-5")),
        Details.NONE.withName(logs.pick(NAMES)));
  }

  private static FieldRecord count(RandomLogs logs, List<RecordId> ids) {
    List<Entry> covers =
        ids.stream()
            .skip(Math.max(0, ids.size() - 2))
            .map(id -> new Entry(id.unit(), id.position() + 1, id.root()))
            .toList();
    return record(
        "a",
        Op.COUNT,
        "",
        List.of(),
        "" + logs.random.nextInt(2),
        Details.NONE.withCount(Count.covering(covers)));
  }

  private static FieldRecord take() {
    String id = TakeIds.ofSubtraction("T-2", KIND, "a");
    return record("a", Op.ADD, id, List.of(), "-5", Details.NONE.withRole(RecordRole.TAKE));
  }

  private static FieldRecord row(RandomLogs logs) {
    Details details =
        Details.NONE
            .withRow(new SheetRow("s", part(logs)))
            .withName(logs.pick(List.of("", "WB-1", "WB-1", "T-2")));
    byte[] blob =
        Citations.blob(
            new byte[0], logs.random.nextInt(3) == 0 ? List.of(logs.pick(NAMES)) : List.of());
    byte[] amount = logs.pick(List.of("0", "5", "5", "-5")).getBytes(UTF_8);
    return FieldRecord.of(KIND, "a", Op.ADD, 9, "", List.of(), amount, blob, details);
  }

  private static FieldRecord sheet(RandomLogs logs) {
    Hash part = part(logs);
    SheetVersion version =
        new SheetVersion(part, List.of(part), List.of(), List.of(), false, List.of());
    return record("s", Op.SHEET, "", List.of(), "{}", Details.NONE.withSheet(version));
  }

  private static Hash part(RandomLogs logs) {
    return Hash.of(new byte[] {(byte) logs.random.nextInt(3)});
  }

  /** Its clock mostly runs on, and an edit may be made long after. */
  private static FieldRecord report(RandomLogs logs, List<RecordId> ids, int oneEditIn) {
    long clockMillis =
        (long) ids.size() + (logs.random.nextInt(25) == 0 ? logs.random.nextInt(600) : 0);
    boolean resolves = logs.random.nextInt(300) == 0;
    Device device =
        new Device(
            1,
            clockMillis,
            logs.random.nextInt(oneEditIn) == 0 ? clockMillis + logs.random.nextInt(150) : null);
    return record(
        "a",
        Op.SET,
        "",
        resolves ? some(logs, ids) : List.of(),
        logs.pick(List.of("\"open\"", "\"open\"", "\"closed\"")),
        resolves ? Details.NONE : Details.NONE.withDevice(device));
  }

  private static List<RecordId> some(RandomLogs logs, List<RecordId> ids) {
    return Stream.generate(() -> logs.pick(ids))
        .limit(ids.isEmpty() ? 0 : logs.random.nextInt(3))
        .distinct()
        .toList();
  }

  /** A count is dated before all else, so that no add is in doubt for being late. */
  private static FieldRecord record(
      String key, Op op, String id, List<RecordId> supersedes, String value, Details details) {
    return FieldRecord.of(
        KIND,
        key,
        op,
        op == Op.COUNT ? 1 : 9,
        id,
        supersedes,
        value.getBytes(UTF_8),
        new byte[0],
        details);
  }
}
