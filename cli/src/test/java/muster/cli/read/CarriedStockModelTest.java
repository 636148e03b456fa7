package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.Outbox;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.CountTime;
import muster.proof.merge.DoubleCounts;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Series;
import muster.proof.merge.SharedIds;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seeded days at a depot whose units are revoked, have their cut-offs moved, lose saved records and
 * are carried to new keys. It has the real merge, {@link Settlement} and {@link CarriedLog}, and no
 * hubs. A resolution gives the stock on the shelf, which includes what excluded, lost and queued
 * records report.
 */
class CarriedStockModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 400);
  private static final int STEPS = 40;
  private static final int NAMES = 3;
  private static final int ROWS = 2;
  private static final Keys WATER = Keys.one("supply", "water");
  private static final List<SigningKey> KEYS = keys();
  private static final Roster FIRST_ROSTER = firstRoster();

  /** What a record means for the true stock. */
  private sealed interface Fact {}

  private record Moved(int serial, long amount) implements Fact {}

  /** A row of a sheet has arrived once if any import of any version of the sheet stands. */
  private record Row(String importId, int serial, int sheet, int index, long amount)
      implements Fact {}

  private record TakenBack(Row row) implements Fact {}

  private record Counted(Set<Moved> onTheShelf) implements Fact {}

  /** Records are known by their times, which differ and which a copy keeps. */
  private final Map<Long, Fact> facts = new HashMap<>();

  private final Map<Long, Log> logs = new LinkedHashMap<>();
  private final Map<String, Integer> reached = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  @TempDir private Path outboxes;
  private Random random;
  private Roster roster;
  private boolean cutsCarries;

  private static final class Log {
    final long unit;
    final List<FieldRecord> records = new ArrayList<>();
    final List<Peaks> peaks = new ArrayList<>(List.of(Peaks.EMPTY));

    /** How many of its records the hubs have. */
    int saved;

    Log(long unit) {
      this.unit = unit;
    }

    void add(FieldRecord record) {
      records.add(record);
      peaks.add(peaks.getLast().append(record.leafHash()));
    }

    Entry entry(int size) {
      return Entry.of(unit, peaks.get(size));
    }
  }

  @Test
  void aSumIsTrueOrInDoubtAndOneResolutionEndsEveryDoubt() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      play(seed);
    }
    assertThat(reached)
        .containsOnlyKeys(
            "resolution", "undo", "revocation", "raise", "carry", "loss", "restore", "doubt");
    assertThat(reached.values()).allMatch(count -> count > SEEDS / 5);
  }

  @Test
  void alsoIfRestoresCutCarriesShort() throws IOException {
    cutsCarries = true;
    for (int seed : new int[] {198, 544, 827, 977}) {
      play(seed);
    }
    for (int seed = 0; seed < SEEDS / 4; seed++) {
      play(seed);
    }
  }

  @Test
  void aWholeCarryAtAnyCutOffChangesNoSumAndRaisesNoDoubt() throws IOException {
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      begin(seed);
      for (int name = 0; name < NAMES; name++) {
        for (int step = 0; step < STEPS / NAMES; step++) {
          work(holder(random.nextInt(NAMES)));
        }
        logs.values().forEach(this::save);
        resolve(holder(random.nextInt(NAMES)));
        long sum = sum();
        boolean inDoubt = isInDoubt();

        Log old = holder(name);
        revoke(old, random.nextInt(old.saved + 1));
        succeed(old, true);

        assertThat(sum()).as(this::told).isEqualTo(sum);
        assertThat(isInDoubt()).as(this::told).isEqualTo(inDoubt);
      }
    }
  }

  @Test
  void aRevocationThatKeepsEveryRecordRaisesNoDoubt() throws IOException {
    for (int seed = 0; seed < SEEDS / 4; seed++) {
      begin(seed);
      for (int step = 0; step < STEPS; step++) {
        Log log = holder(random.nextInt(NAMES));
        work(log);
        if (random.nextInt(8) == 0) {
          save(log);
          boolean inDoubt = isInDoubt();
          revoke(log, log.saved);
          Log heir = succeed(log, false);
          deliver(heir, 0);
          save(heir);
          assertThat(isInDoubt()).as(this::told).isEqualTo(inDoubt);
        }
      }
    }
  }

  @Test
  void aReplacedSheetCountsOnceOrIsInDoubtThoughItsUndoIsExcluded() throws IOException {
    begin(0);
    Log old = holder(0);
    importSheet(old, 0);
    undo(old, true);
    save(old);
    revoke(old, 2 * ROWS);
    Log heir = succeed(old, true);
    revoke(old, 0);
    resolve(heir);

    appendRows(heir, "%016x".formatted(0), 0, 100);
    save(heir);

    requireTrueOrInDoubt();
  }

  @Test
  void recordsThatAreGivenBackAfterAResolutionCountOnceOrAreInDoubt() {
    begin(0);
    Log depot = holder(0);
    Log desk = holder(1);
    deliver(depot, 100);
    save(depot);
    append(desk, -30, "take:1", List.of(), "", new Moved(facts.size(), -30));
    save(desk);
    depot.saved = 0;
    resolve(desk);

    save(depot);

    requireTrueOrInDoubt();
  }

  private void play(int seed) throws IOException {
    begin(seed);
    for (int step = 0; step < STEPS; step++) {
      Log log = holder(random.nextInt(NAMES));
      if (random.nextInt(4) == 0) {
        upset(log);
      } else if (!info(log).revoked()) {
        work(log);
      }
      requireTrueOrInDoubt();
    }
    Log desk = holder(0);
    desk = info(desk).revoked() ? succeed(desk, true) : desk;
    logs.values().forEach(this::save);
    deliver(desk, 10_000);
    resolve(desk);
    assertThat(isInDoubt()).as(this::told).isFalse();
    requireTrueOrInDoubt();
  }

  private void begin(int seed) {
    random = new Random(new Random(seed).nextLong());
    roster = FIRST_ROSTER;
    facts.clear();
    logs.clear();
    story.clear();
    story.add("seed " + seed);
    roster.units().forEach(unit -> logs.put(unit.id(), new Log(unit.id())));
  }

  private void work(Log log) {
    switch (random.nextInt(10)) {
      case 0 -> deliver(log, 10L * (1 + random.nextInt(3)));
      case 1, 2, 3 -> importSheet(log, random.nextInt(3));
      case 4 -> undo(log, false);
      case 5 -> undo(log, true);
      case 6 -> take(log);
      default -> resolve(log);
    }
    if (random.nextInt(4) > 0) {
      save(log);
    }
  }

  private void upset(Log log) throws IOException {
    List<Log> earlier = logs.values().stream().filter(one -> info(one).revoked()).toList();
    switch (random.nextInt(6)) {
      case 0 -> lose(log);
      case 1 -> {
        Log old = earlier.isEmpty() ? log : earlier.get(random.nextInt(earlier.size()));
        revoke(old, random.nextInt(standing(old) + 1));
      }
      default -> {
        if (info(log).revoked() && random.nextInt(3) > 0) {
          succeed(log, random.nextInt(4) > 0);
        } else {
          revoke(log, random.nextInt(log.saved + 1));
        }
      }
    }
  }

  private void revoke(Log log, int keep) {
    reach(keep > standing(log) ? "raise" : "revocation");
    story.add("revoke %s, keeping %d".formatted(nameOf(log), keep));
    roster = roster.apply(new RosterChange.Revoke(log.entry(keep)).toRecord(0));
  }

  /** As after a declared loss. The unit may give the records back, unless it is restored too. */
  private void lose(Log log) {
    if (!info(log).revoked()) {
      log.saved = random.nextInt(log.saved + 1);
      story.add("hubs keep %d of %s".formatted(log.saved, nameOf(log)));
      reach("loss");
      if (random.nextBoolean()) {
        restore(log);
      }
    }
  }

  /** To what the hubs have. It may at once write more than it has lost. */
  private void restore(Log log) {
    int lost = log.records.size() - log.saved;
    log.records.subList(log.saved, log.records.size()).clear();
    log.peaks.subList(log.saved + 1, log.peaks.size()).clear();
    story.add("restore " + nameOf(log));
    reach("restore");
    if (random.nextBoolean()) {
      IntStream.rangeClosed(0, lost).forEach(_ -> deliver(log, 1));
      save(log);
    }
  }

  private Log succeed(Log old, boolean carries) throws IOException {
    var key = KEYS.get(2 + logs.size()).verifyingKey();
    var next = new RosterChange.NewUnit(info(old).name(), "", key, List.of(0));
    roster = roster.apply(new RosterChange.EnrolUnits(List.of(next)).toRecord(0));
    Log heir = new Log(roster.units().getLast().id());
    logs.put(heir.unit, heir);
    story.add("enrol " + nameOf(heir));
    if (carries) {
      Disk disk = FolderDisk.at(Files.createTempDirectory(outboxes, "old"));
      try (Outbox outbox = Outbox.open(disk, old.unit, Long.MAX_VALUE)) {
        outbox.appendCarried(old.records.iterator());
        outbox.sync();
        new CarriedLog(disk, outbox, info(old).cutOff(), story::add)
            .copyTo(copy -> write(heir, copy), heir.unit, _ -> {});
      }
      save(heir);
      reach("carry");
      if (cutsCarries && random.nextBoolean()) {
        heir.saved = random.nextInt(heir.saved + 1);
        story.add("hubs keep %d of %s".formatted(heir.saved, nameOf(heir)));
        restore(heir);
      }
    }
    return heir;
  }

  private void deliver(Log log, long amount) {
    append(log, amount, "", List.of(), "", new Moved(facts.size(), amount));
  }

  private void take(Log log) {
    save(log);
    long amount = sum() - 10L * random.nextInt(3);
    if (amount > 0 && !isInDoubt()) {
      append(log, -amount, "take:" + facts.size(), List.of(), "", new Moved(facts.size(), -amount));
    }
  }

  /** A unit knows the imports in its own log, and not those of earlier holders of its name. */
  private void importSheet(Log log, int sheet) {
    String id = "%016x".formatted(sheet);
    if (log.records.stream().noneMatch(record -> record.requestId().contains(id))) {
      appendRows(log, id, sheet, 100);
    }
  }

  private void appendRows(Log log, String id, int sheet, long amount) {
    int serial = facts.size();
    for (int index = 0; index < ROWS; index++) {
      Row row = new Row(id, serial, sheet, index, amount);
      append(log, amount, "import:" + id + ":" + index, List.of(), "", row);
    }
  }

  private void undo(Log log, boolean replaces) {
    List<Row> firstRows =
        factsIn(log.records)
            .flatMap(fact -> fact instanceof Row row ? Stream.of(row) : Stream.empty())
            .filter(row -> row.index() == 0)
            .filter(row -> factsIn(log.records).noneMatch(new TakenBack(row)::equals))
            .toList();
    if (firstRows.isEmpty()) {
      return;
    }
    Row first = firstRows.get(random.nextInt(firstRows.size()));
    String successor =
        "%016x".formatted(0x1000 + facts.size()) + SharedIds.suffixOf(first.importId());
    for (int position = 0, size = log.records.size(); position < size; position++) {
      if (facts.get(log.records.get(position).timeMillis()) instanceof Row row
          && row.serial() == first.serial()) {
        RecordId id = new RecordId(log.unit, position, log.peaks.get(position + 1).root());
        String requestId = "import:" + row.importId() + ":undo:" + row.index();
        append(log, -row.amount(), requestId, List.of(id), successor, new TakenBack(row));
      }
    }
    if (replaces) {
      appendRows(log, successor, first.sheet(), first.amount());
    }
    reach("undo");
  }

  /** The count finds what every unit has delivered and taken, whatever the hubs have. */
  private void resolve(Log log) {
    save(log);
    Set<Moved> shelf = moves(counted());
    logs.values().forEach(other -> shelf.addAll(moves(factsIn(other.records).toList())));
    long stock = sheetsIn(counted()) + shelf.stream().mapToLong(Moved::amount).sum();
    long time = facts.size();
    Settlement settlement =
        new Settlement(
            WATER,
            ask(Query.Values::new),
            ask(Query.Doubts::new),
            frontier(),
            roster,
            Long.toString(stock),
            CountTime.of(time));
    if (settlement.op() != null) {
      facts.put(time, new Counted(shelf));
      settlement.records(Op.ADD, time).forEach(record -> write(log, record));
      save(log);
      reach("resolution");
    }
  }

  private void requireTrueOrInDoubt() {
    if (isInDoubt()) {
      reach("doubt");
    } else {
      long truth = sheetsIn(counted()) + moves(counted()).stream().mapToLong(Moved::amount).sum();
      assertThat(sum()).as(this::told).isEqualTo(truth);
    }
  }

  private static Set<Moved> moves(List<Fact> counted) {
    Set<Moved> moves = new HashSet<>();
    for (Fact fact : counted) {
      if (fact instanceof Moved moved) {
        moves.add(moved);
      } else if (fact instanceof Counted(Set<Moved> onTheShelf)) {
        moves.addAll(onTheShelf);
      }
    }
    return moves;
  }

  private static long sheetsIn(List<Fact> counted) {
    Map<List<Integer>, Long> rows = new HashMap<>();
    for (Fact fact : counted) {
      if (fact instanceof Row row && !counted.contains(new TakenBack(row))) {
        rows.put(List.of(row.sheet(), row.index()), row.amount());
      }
    }
    return rows.values().stream().mapToLong(Long::longValue).sum();
  }

  private List<Fact> counted() {
    return logs.values().stream()
        .flatMap(log -> factsIn(log.records.subList(0, standing(log))))
        .toList();
  }

  private Stream<Fact> factsIn(List<FieldRecord> records) {
    return records.stream().flatMap(record -> Stream.ofNullable(facts.get(record.timeMillis())));
  }

  private int standing(Log log) {
    return info(log).revoked() ? (int) info(log).cutOff().size() : log.saved;
  }

  private long sum() {
    Series series = new Series(WATER.kind(), WATER.text(), Op.ADD);
    return Settlement.sumOf(series, ask(Query.Values::new)).total().longValueExact();
  }

  private boolean isInDoubt() {
    return !ask(Query.Doubts::new).results().isEmpty();
  }

  private Frontier frontier() {
    Stream<Entry> held =
        logs.values().stream().filter(log -> log.saved > 0).map(log -> log.entry(log.saved));
    return Frontier.of(Stream.concat(Stream.of(roster.entry()), held).toList());
  }

  private Answer ask(BiFunction<Keys, Page, Query> query) {
    Merge merge = new Merge(query.apply(WATER, Page.FIRST), frontier(), roster);
    for (Log log : logs.values()) {
      log.records.subList(0, log.saved).forEach(record -> merge.add(log.entry(log.saved), record));
    }
    return merge.finish();
  }

  private void append(
      Log log, long amount, String id, List<RecordId> supersedes, String successor, Fact fact) {
    long time = facts.size();
    facts.put(time, fact);
    byte[] value = Long.toString(amount).getBytes(UTF_8);
    byte[] blob = successor.isEmpty() ? new byte[0] : DoubleCounts.undoBlob(successor);
    write(
        log, FieldRecord.of(WATER.kind(), WATER.text(), Op.ADD, time, id, supersedes, value, blob));
  }

  private void write(Log log, FieldRecord record) {
    story.add(
        "%s #%d: %s %s over %s"
            .formatted(
                nameOf(log),
                log.records.size(),
                record.valueText(),
                record.requestId(),
                record.supersedes().stream()
                    .map(id -> nameOf(logs.get(id.unit())) + " #" + id.position())
                    .toList()));
    log.add(record);
  }

  private void save(Log log) {
    if (!info(log).revoked() && log.saved < log.records.size()) {
      log.saved = log.records.size();
      story.add("save " + nameOf(log));
    }
  }

  private Log holder(int name) {
    return logs.get(roster.unitNamed("u" + name).id());
  }

  private UnitInfo info(Log log) {
    return roster.unit(log.unit);
  }

  private String nameOf(Log log) {
    return info(log).name() + "@" + List.copyOf(logs.values()).indexOf(log);
  }

  private String told() {
    return story.stream().collect(Collectors.joining("\n", "", "\n"));
  }

  private void reach(String what) {
    reached.merge(what, 1, Integer::sum);
  }

  private static List<SigningKey> keys() {
    Random random = new Random(0);
    return Stream.generate(() -> SigningKey.generate(random)).limit(STEPS).toList();
  }

  private static Roster firstRoster() {
    var hub = new RosterChange.NewHub("h0", "", KEYS.get(0).verifyingKey(), "localhost", 1);
    var genesis =
        new RosterChange.Genesis(KEYS.get(1).verifyingKey(), Hash.ZERO, 30_000, List.of(hub), 0, 0);
    List<RosterChange.NewUnit> units =
        IntStream.range(0, NAMES)
            .mapToObj(i ->
                new RosterChange.NewUnit("u" + i, "", KEYS.get(2 + i).verifyingKey(), List.of(0)))
            .toList();
    return Roster.of(List.of(genesis.toRecord(0), new RosterChange.EnrolUnits(units).toRecord(0)));
  }
}
