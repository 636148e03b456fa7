package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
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
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;

/**
 * Seeded days at a depot, with the real merge and the real {@link Settlement}, and no hubs. Each
 * unit sees what is saved and its own outbox, so resolutions, undos and takes cross each other, and
 * a restored unit may fork. Whatever a unit sees, the sum is the true stock or is in doubt.
 */
class StockModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1_000);
  private static final int STEPS = 40;
  private static final int UNITS = 3;
  private static final String KIND = "supply";
  private static final List<String> SPELLINGS = List.of("water", "Water");
  private static final Roster ROSTER = roster();

  /** What a record means for the true stock. */
  private sealed interface Fact {}

  private record Moved(String name, long amount) implements Fact {}

  /** A sheet's amount has arrived once if any unit's copy of it stands. */
  private record Copy(long unit, long amount) implements Fact {}

  private record TakenBack(Copy copy) implements Fact {}

  private record Counted(List<Fact> onTheShelf) implements Fact {}

  private record Written(RecordId id, FieldRecord record, Fact fact) {
    @Override
    public String toString() {
      return "%.14s %s %s %s over %s"
          .formatted(
              id.text(),
              record.key(),
              record.valueText(),
              record.requestId(),
              record.supersedes().stream().map(other -> "%.14s".formatted(other.text())).toList());
    }
  }

  private record Branch(long unit, List<Written> records) {
    Branch plus(FieldRecord record, Fact fact) {
      List<FieldRecord> all =
          Stream.concat(records.stream().map(Written::record), Stream.of(record)).toList();
      Hash root = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(all)).root();
      Written last = new Written(new RecordId(unit, records.size(), root), record, fact);
      return new Branch(unit, Stream.concat(records.stream(), Stream.of(last)).toList());
    }

    Entry entry() {
      return new Entry(unit, records.size(), records.getLast().id().root());
    }

    boolean includes(Branch other) {
      return other.records.isEmpty()
          || (other.records.size() <= records.size()
              && records.get(other.records.size() - 1).id().equals(other.records.getLast().id()));
    }
  }

  /** The records that a reader has. No branch includes another. */
  private record View(List<Branch> branches) {
    View with(Branch branch) {
      if (branch.records().isEmpty() || branches.stream().anyMatch(held -> held.includes(branch))) {
        return this;
      }
      return new View(
          Stream.concat(branches.stream().filter(held -> !branch.includes(held)), Stream.of(branch))
              .sorted((one, other) -> one.entry().compareTo(other.entry()))
              .toList());
    }

    Stream<Fact> facts() {
      return branches.stream()
          .flatMap(branch -> branch.records().stream())
          .map(Written::fact)
          .flatMap(
              fact -> fact instanceof Counted(List<Fact> found) ? found.stream() : Stream.of(fact));
    }

    long truth() {
      Set<Fact> facts = facts().collect(Collectors.toSet());
      Set<Long> sheets = new HashSet<>();
      long moved = 0;
      for (Fact fact : facts) {
        if (fact instanceof Copy copy && !facts.contains(new TakenBack(copy))) {
          sheets.add(copy.amount());
        }
        moved += fact instanceof Moved one ? one.amount() : 0;
      }
      return moved + sheets.stream().mapToLong(Long::longValue).sum();
    }

    Frontier frontier() {
      return Frontier.of(
          Stream.concat(Stream.of(ROSTER.entry()), branches.stream().map(Branch::entry)).toList());
    }

    Answer ask(BiFunction<Keys, Page, Query> query, Keys keys) {
      Merge merge = new Merge(query.apply(keys, Page.FIRST), frontier(), ROSTER);
      for (Branch branch : branches) {
        branch.records().forEach(written -> merge.add(branch.entry(), written.record()));
      }
      return merge.finish();
    }

    long sum(Keys key) {
      Series series = new Series(KIND, key.text(), Op.ADD);
      return Settlement.sumOf(series, ask(Query.Values::new, key)).total().longValueExact();
    }

    List<KeyDoubt> doubts(Keys keys) {
      return KeyDoubt.in(ask(Query.Doubts::new, keys), keys, new Names(ROSTER));
    }

    boolean isInDoubt(Keys keys) {
      return !doubts(keys).isEmpty();
    }

    @Override
    public String toString() {
      return branches.stream()
          .flatMap(branch -> branch.records().stream())
          .map(Written::toString)
          .collect(Collectors.joining("\n", "\n", ""));
    }
  }

  private final List<Branch> logs = new ArrayList<>();
  private final Map<String, Integer> reached = new HashMap<>();
  private Random random;
  private View saved;
  private int serial;

  @Test
  void aSumIsTrueOrInDoubtAndOneResolutionEndsEveryDoubt() {
    playDaysThatEndAt(0);
  }

  @Test
  void alsoIfTheUnitThatResolvesHasForked() {
    playDaysThatEndAt(1);
  }

  private void playDaysThatEndAt(int desk) {
    for (int seed = 0; seed < SEEDS; seed++) {
      begin(seed);
      for (int step = 0; step < STEPS; step++) {
        act(random.nextInt(UNITS));
        requireTrueOrInDoubt(viewOf(random.nextInt(UNITS)), "seed " + seed + ", step " + step);
      }
      logs.forEach(log -> saved = saved.with(log));
      deliver(desk, key(0), Math.abs(saved.truth()) + 1);
      requireTrueOrInDoubt(viewOf(desk), "seed " + seed);
      resolve(desk, key(0));
      for (Keys keys : List.of(Keys.all(KIND), key(0))) {
        assertThat(viewOf(desk).doubts(keys)).as("seed %d: %s", seed, viewOf(desk)).isEmpty();
      }
      assertThat(viewOf(desk).sum(key(0))).as("seed %d", seed).isEqualTo(viewOf(desk).truth());
    }
    assertThat(reached).containsOnlyKeys("go", "resolution", "undo", "fork", "doubt");
    assertThat(reached.values()).allMatch(count -> count > SEEDS / 2);
  }

  @Test
  void cleanDataIsNeverInDoubt() {
    for (int seed = 0; seed < SEEDS / 4; seed++) {
      begin(seed);
      for (int step = 0; step < STEPS; step++) {
        int unit = random.nextInt(UNITS);
        switch (random.nextInt(6)) {
          case 0 -> deliver(unit, key(0), 1 + random.nextInt(50));
          case 1 -> importSheet(unit, 100 + step);
          case 2 -> take(0, key(0));
          case 3 -> restore(1 + unit % 2);
          default -> saved = saved.with(logs.get(unit));
        }
        assertThat(viewOf(0).isInDoubt(key(0))).as("seed %d, step %d", seed, step).isFalse();
      }
    }
  }

  private void begin(int seed) {
    random = new Random(new Random(seed).nextLong());
    saved = new View(List.of());
    logs.clear();
    ROSTER.units().forEach(unit -> logs.add(new Branch(unit.id(), List.of())));
  }

  private void act(int unit) {
    Keys key = key(random.nextInt(4) == 0 ? 1 : 0);
    switch (random.nextInt(12)) {
      case 0 -> deliver(unit, key, 1 + random.nextInt(50));
      case 1, 2 -> importSheet(unit, 100 + random.nextInt(4));
      case 3 -> undo(unit);
      case 4, 5 -> take(unit, key);
      case 6, 7 -> resolve(unit, key);
      case 8 -> restore(1 + unit % 2);
      default -> saved = saved.with(logs.get(unit));
    }
  }

  private void requireTrueOrInDoubt(View view, String when) {
    for (Keys key : List.of(key(0), key(1))) {
      if (view.isInDoubt(key)) {
        reach("doubt");
      } else if (view.sum(key) != 0) {
        assertThat(view.sum(key))
            .as("%s at %s: %s", key.text(), when, view)
            .isEqualTo(view.truth());
      }
    }
  }

  private void deliver(int unit, Keys key, long amount) {
    String id = "delivery-" + serial++;
    append(unit, add(key, amount, id, List.of(), ""), new Moved(id, amount));
  }

  private void importSheet(int unit, long amount) {
    Copy copy = new Copy(logs.get(unit).unit(), amount);
    if (!has(unit, copy)) {
      append(unit, add(key(0), amount, "import:%016x:0".formatted(amount), List.of(), ""), copy);
    }
  }

  private void undo(int unit) {
    for (Written row : logs.get(unit).records()) {
      if (row.fact() instanceof Copy copy
          && !has(unit, new TakenBack(copy))
          && random.nextBoolean()) {
        String id = "import:%016x:undo:0".formatted(copy.amount());
        append(unit, add(key(0), -copy.amount(), id, List.of(row.id()), "0"), new TakenBack(copy));
        reach("undo");
        return;
      }
    }
  }

  private void take(int unit, Keys key) {
    View view = viewOf(unit);
    long amount = view.sum(key) - random.nextInt(40);
    if (amount > 0 && !view.isInDoubt(key)) {
      assertThat(view.truth()).as("the stock behind a go").isGreaterThanOrEqualTo(amount);
      String id = "take:" + serial++;
      append(unit, add(key, -amount, id, List.of(), ""), new Moved(id, -amount));
      reach("go");
    }
  }

  /**
   * Its count finds what another unit has delivered and taken, though that may still be queued. It
   * may find stock that is on no record, and another unit's count may find the same.
   */
  private void resolve(int unit, Keys key) {
    View view = viewOf(unit);
    Stream<Fact> moved = viewOf(random.nextInt(UNITS)).facts().filter(Moved.class::isInstance);
    Fact found =
        new Counted(
            Stream.concat(moved, Stream.of(new Moved("found", 70L * random.nextInt(3)))).toList());
    long counted = view.with(logs.get(unit).plus(add(key, 0, "", List.of(), ""), found)).truth();
    Answer doubts = view.ask(Query.Doubts::new, key);
    Settlement settlement =
        new Settlement(
            key,
            view.ask(Query.Values::new, key),
            doubts,
            view.frontier(),
            ROSTER,
            Long.toString(counted),
            CountTime.of(serial));
    if (settlement.op() != null) {
      settlement.records(settlement.op(), serial++).forEach(record -> append(unit, record, found));
      reach("resolution");
    }
  }

  /** From any earlier state, and with no flush, so what it writes next may fork its log. */
  private void restore(int unit) {
    Branch log = logs.get(unit);
    Branch backup =
        new Branch(log.unit(), log.records().subList(0, random.nextInt(log.records().size() + 1)));
    saved = saved.with(log);
    logs.set(unit, backup);
    if (!backup.includes(log)) {
      reach("fork");
    }
  }

  private boolean has(int unit, Fact fact) {
    return logs.get(unit).records().stream().map(Written::fact).anyMatch(fact::equals);
  }

  private void append(int unit, FieldRecord record, Fact fact) {
    logs.set(unit, logs.get(unit).plus(record, fact));
  }

  private View viewOf(int unit) {
    return saved.with(logs.get(unit));
  }

  private void reach(String what) {
    reached.merge(what, 1, Integer::sum);
  }

  private static Keys key(int spelling) {
    return Keys.one(KIND, SPELLINGS.get(spelling));
  }

  private FieldRecord add(
      Keys key, long amount, String id, List<RecordId> supersedes, String successor) {
    byte[] blob = successor.isEmpty() ? new byte[0] : DoubleCounts.undoBlob(successor);
    return FieldRecord.of(
        KIND,
        key.text(),
        Op.ADD,
        serial++,
        id,
        supersedes,
        Long.toString(amount).getBytes(UTF_8),
        blob);
  }

  private static Roster roster() {
    Random keys = new Random(0);
    var hub =
        new RosterChange.NewHub("h0", "", SigningKey.generate(keys).verifyingKey(), "localhost", 1);
    var genesis =
        new RosterChange.Genesis(
            SigningKey.generate(keys).verifyingKey(), Hash.ZERO, 30_000, List.of(hub), 0, 0);
    List<RosterChange.NewUnit> units =
        IntStream.range(0, UNITS)
            .mapToObj(i ->
                new RosterChange.NewUnit(
                    "u" + i, "", SigningKey.generate(keys).verifyingKey(), List.of(0)))
            .toList();
    return Roster.of(List.of(genesis.toRecord(0), new RosterChange.EnrolUnits(units).toRecord(0)));
  }
}
