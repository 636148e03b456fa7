package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.kv.MemoryHome;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.FormLine;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the index to the merge on names, sheets, counts and copies, with forks, revocations and
 * grants.
 */
class SecondVersionTwinTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 120);
  private static final Keys KEY = Keys.one(RandomDetails.KIND, "a");
  private static final Keys KIND = Keys.all(RandomDetails.KIND);

  private final Set<Cause> causes = EnumSet.noneOf(Cause.class);

  /**
   * The same questions come again as the logs grow, so what the index has kept must not go stale.
   */
  @Test
  void theIndexAnswersAsTheMergeDoesWhileRecordsArrive() {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      RandomLogs logs = RandomLogs.withDetails(seed);
      Index index = logs.index(new MemoryHome());
      Roster roster = logs.revocations(seed % 3).getLast();
      Roster limited = logs.withGrants(roster);
      for (Cut held : logs.deliveries(10)) {
        IndexTest.catchUp(index, logs.holdings(held));
        Cut at = new Cut(held.logs(), roster);
        compare(index, new Query.Values(KIND, Page.FIRST), at, seed);
        compare(index, new Query.Doubts(KEY, Page.FIRST, DoubtRules.THIRD), at, seed);
        compare(index, query(logs), new Cut(logs.below(held).logs(), roster), seed);
        Query query = query(logs);
        Cut below = logs.below(held);
        compare(index, query, below, seed);
        compare(index, query, logs.limited(below), seed);
        compare(index, new Query.Values(KIND, Page.FIRST), new Cut(held.logs(), limited), seed);
        compare(
            index,
            new Query.Doubts(KEY, Page.FIRST, DoubtRules.THIRD),
            new Cut(held.logs(), limited),
            seed);
      }
    }
    assertThat(causes).containsAll(EnumSet.range(Cause.REUSED_ID, Cause.PARTLY_DENIED));
  }

  /** The two sorts of answer come in turn, so that neither may be given the other's verdicts. */
  @Test
  void andWhenPendingRecordsCount() {
    int noticed = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
      RandomLogs logs = RandomLogs.withDetails(seed);
      Index index = logs.index(new MemoryHome());
      Roster limited = logs.withGrants(logs.revocations(seed % 3).getLast());
      for (Cut held : logs.deliveries(6)) {
        IndexTest.catchUp(index, logs.holdings(held));
        Cut at = new Cut(held.logs(), limited);
        for (Query query :
            List.of(
                new Query.Values(KEY, Page.FIRST),
                new Query.Doubts(KEY, Page.FIRST),
                new Query.History(KEY, Page.FIRST),
                new Query.Counts(KEY, Page.FIRST),
                new Query.Newest(KEY, Long.MAX_VALUE, false, Page.FIRST))) {
          compare(index, new Query.WithPending(query), at, seed);
          compare(index, query, at, seed);
        }
        Query overruled = new Query.Overruled(KEY, Page.FIRST);
        compare(index, overruled, at, seed);
        noticed += at.merge(overruled).summary() == null ? 0 : 1;
      }
    }
    assertThat(noticed).isGreaterThan(SEEDS / 10);
  }

  @Test
  void onlyVersion1ChargesAQuotaForTheOriginsOfAUnitsOwnCopies() {
    RandomLogs logs = new RandomLogs(0);
    Roster roster = logs.upTo(0).roster();
    long unit = roster.units().getFirst().id();
    FieldRecord add =
        FieldRecord.of(
            KEY.kind(), KEY.text(), Op.ADD, 9, "", List.of(), new byte[] {'1'}, new byte[0]);
    List<FieldRecord> copies =
        IntStream.range(0, 100)
            .mapToObj(at -> add.copyOf(new RecordId(unit, at, Hash.ZERO)))
            .toList();
    long quotaBytes = copies.size() * WriteGrant.bytesOf(add);
    var grant = new WriteGrant(List.of(KeyArea.EVERYTHING), List.of(), List.of(), quotaBytes);
    Cut at =
        RandomLogs.cut(
            List.of(new Log(unit, List.of(), List.of()).plus(copies)),
            roster
                .apply(new RosterChange.SetRelease(ReleaseLevel.V0_4).toRecord(0))
                .apply(new RosterChange.SetGrants(List.of(unit), Grants.only(grant)).toRecord(0)));
    Index index = logs.index(new MemoryHome());
    IndexTest.catchUp(index, logs.holdings(at));

    Query values = new Query.Values(KEY, Page.FIRST);
    Result.Sum sum = (Result.Sum) IndexTest.assertPagesMatch(index, values, at, "sum").getFirst();
    assertThat(sum.total()).isEqualTo(copies.size());
    Result.Sum ofOld =
        (Result.Sum) at.merge(values.with(Page.FIRST.in(QueryVersion.V1))).results().getFirst();
    assertThat(ofOld.total()).isEqualTo(quotaBytes / WriteGrant.bytesOf(copies.getFirst()));
  }

  /**
   * What a masked origin stands for changes as its original, or a true copy, comes or is cut off.
   */
  @Test
  void andWhenCopiesHaveMaskedOrigins() {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
      RandomLogs logs = RandomLogs.withMaskedOrigins(seed);
      Index index = logs.index(new MemoryHome());
      Cut at = logs.below(logs.all());
      at = seed % 3 == 0 ? logs.limited(at) : at;
      for (int step = 0; step < 15; step++) {
        at = logs.grown(at);
        IndexTest.catchUp(index, logs.holdings(seed % 2 == 0 ? logs.all() : at));

        compare(index, new Query.Values(KEY, Page.FIRST), at, seed);
        compare(index, new Query.Doubts(KEY, Page.FIRST, DoubtRules.THIRD), at, seed);
        compare(index, query(logs), at, seed);
      }
    }
  }

  /** Each step changes one record's worth, which is where a kept verdict is most easily wrong. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWhenTheyArriveOneAtATime(boolean withGrants) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
      RandomLogs logs = RandomLogs.withDetails(seed);
      Index index = logs.index(new MemoryHome());
      boolean ahead = seed % 2 == 0;
      Cut at = logs.below(logs.all());
      at = withGrants ? logs.limited(at) : at;
      for (int step = 0; step < 25; step++) {
        at = logs.grown(at);
        IndexTest.catchUp(index, logs.holdings(ahead ? logs.all() : at));

        compare(index, new Query.Values(KEY, Page.FIRST), at, seed);
        compare(index, new Query.Doubts(KEY, Page.FIRST, DoubtRules.THIRD), at, seed);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWhenWaybillsAreMendedAroundCounts(boolean atGatewaysOfTwoReleases) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Roster roster = logs.upTo(0).roster();
      List<Log> all = new ArrayList<>();
      roster.units().stream()
          .limit(3)
          .forEach(unit -> all.add(new Log(unit.id(), List.of(), List.of())));
      List<RecordId> ids = new ArrayList<>();
      Index index = logs.index(new MemoryHome());
      for (int step = 0; step < 24; step++) {
        int writer = step < all.size() ? step : logs.random.nextInt(all.size());
        all.set(
            writer,
            all.get(writer).plus(List.of(mendingOrCount(logs, ids, atGatewaysOfTwoReleases))));
        Entry end = all.get(writer).entry();
        ids.add(new RecordId(end.unit(), end.size() - 1, end.root()));
        if (step >= all.size()) {
          Cut at = RandomLogs.cut(List.copyOf(all), roster);
          IndexTest.catchUp(index, logs.holdings(at));
          compare(index, new Query.Values(KEY, Page.FIRST), at, seed);
          compare(index, new Query.Doubts(KEY, Page.FIRST), at, seed);
          compare(index, new Query.History(KEY, Page.FIRST), at, seed);
          compare(index, new Query.Newest(KEY, Long.MAX_VALUE, false, Page.FIRST), at, seed);
        }
      }
    }
  }

  private static FieldRecord mendingOrCount(RandomLogs logs, List<RecordId> ids, boolean ofForms) {
    List<RecordId> some =
        Stream.generate(() -> logs.pick(ids))
            .limit(ids.isEmpty() ? 0 : logs.random.nextInt(3))
            .distinct()
            .toList();
    boolean isCount = logs.random.nextInt(9) == 0;
    List<Entry> covers =
        some.stream().map(id -> new Entry(id.unit(), id.position() + 1, id.root())).toList();
    return FieldRecord.of(
        KEY.kind(),
        logs.random.nextInt(9) == 0 ? "b" : KEY.text(),
        isCount ? Op.COUNT : Op.ADD,
        logs.pick(List.of(5, 5, 5, 6)),
        ofForms
            ? "phone/%d/%s%s/1"
                .formatted(
                    logs.random.nextInt(9),
                    logs.pick(List.of("WB-0", "WB-1", "e/edit-1-of-" + FormLine.keyOf("WB-0"))),
                    logs.pick(List.of("", "/rabcdef")))
            : logs.pick(List.of("", "phone/" + ids.size() + "/files")),
        isCount || (ofForms && logs.random.nextInt(4) > 0) ? List.of() : some,
        new byte[] {(byte) ('0' + logs.random.nextInt(3))},
        new byte[0],
        isCount
            ? Details.NONE.withCount(Count.covering(covers))
            : Details.NONE.withName("WB-" + logs.random.nextInt(4)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCountTakesInARecordOfWhichItCoveredOnlyACopyThatDoesNotStand(boolean revoked) {
    RandomLogs logs = new RandomLogs(0);
    Cut empty = logs.upTo(0);
    List<Log> none =
        empty.roster().units().stream()
            .map(unit -> new Log(unit.id(), List.of(), List.of()))
            .toList();
    FieldRecord add =
        FieldRecord.of(
            KEY.kind(), KEY.text(), Op.ADD, 9, "WB-1", List.of(), new byte[] {'5'}, new byte[0]);
    FieldRecord sameId =
        FieldRecord.of("note", "", Op.LOG, 0, "WB-1", List.of(), new byte[] {'0'}, new byte[0]);
    Log first = none.get(0).plus(List.of(add));
    FieldRecord copy = add.copyOf(new RecordId(first.unit(), 0, first.entry().root()));
    Log second = none.get(1).plus(revoked ? List.of(copy) : List.of(sameId, copy));
    Details covering = Details.NONE.withCount(Count.covering(List.of(second.entry())));
    Log third =
        none.get(2)
            .plus(
                List.of(
                    FieldRecord.of(
                        KEY.kind(),
                        KEY.text(),
                        Op.COUNT,
                        1,
                        "",
                        List.of(),
                        new byte[] {'7'},
                        new byte[0],
                        covering)));
    Roster roster =
        revoked
            ? empty.roster().apply(new RosterChange.Revoke(none.get(1).entry()).toRecord(0))
            : empty.roster();
    Cut at = RandomLogs.cut(List.of(first, second, third), roster);
    Index index = logs.index(new MemoryHome());
    IndexTest.catchUp(index, logs.holdings(at));

    assertThat(IndexTest.assertPagesMatch(index, new Query.Values(KEY, Page.FIRST), at, "sum"))
        .singleElement()
        .satisfies(sum -> assertThat(((Result.Sum) sum).total()).isEqualTo(7));
  }

  @Test
  void theIndexRefusesRulesThatOnlyAuditsKnow() {
    RandomLogs logs = new RandomLogs(0);
    Index index = logs.index(new MemoryHome());
    IndexTest.catchUp(index, logs.holdings(logs.all()));
    Cut at = logs.all();
    for (Query old :
        List.of(
            new Query.Values(KEY, Page.FIRST.in(QueryVersion.V1)),
            new Query.Doubts(KEY, Page.FIRST, DoubtRules.SECOND))) {
      assertThatThrownBy(() -> index.answer(old, at.frontier(), at.roster()))
          .hasMessageContaining("no longer answer");
    }
  }

  private void compare(Index index, Query query, Cut at, int seed) {
    for (Result row : IndexTest.assertPagesMatch(index, query, at, "seed " + seed)) {
      if (row instanceof Result.Doubt doubt) {
        causes.add(doubt.cause());
      }
    }
  }

  private static Query query(RandomLogs logs) {
    Keys keys = logs.pick(List.of(KEY, KEY, KIND, Keys.one(RandomDetails.KIND, "A")));
    Page page = new Page(logs.pick(List.of(3, 40, 1000, 1000)), logs.random.nextInt(4) == 0, null);
    long unit = logs.pick(logs.all().logs()).unit();
    return switch (logs.random.nextInt(14)) {
      case 0 -> new Query.Unit(unit, logs.random.nextInt(60), page);
      case 1 -> new Query.History(keys, page);
      case 2 -> new Query.Overruled(keys, page);
      case 3 -> new Query.Contested(keys, page);
      case 4 -> new Query.Sheets(keys, page);
      case 5 -> new Query.Requested(keys, unit, "WB-" + logs.random.nextInt(4), page);
      case 6, 7 -> new Query.Newest(KEY, logs.random.nextInt(400), logs.random.nextBoolean(), page);
      case 8 -> new Query.Values(keys, page);
      case 13 -> new Query.Named(keys, "wb-" + logs.random.nextInt(4), page);
      case 12 -> new Query.Counts(keys, page);
      default -> new Query.Doubts(keys, page, DoubtRules.THIRD);
    };
  }
}
