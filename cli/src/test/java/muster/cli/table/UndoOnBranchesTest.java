package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.write.Spool;
import muster.client.outbox.Outbox;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.io.folder.ClusterPlan;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reports, imports and undos at a unit that is restored again and again. The merge stands in for a
 * hub. The clock is right, so each key's winner must be its latest report that was not taken back.
 */
class UndoOnBranchesTest {
  private static final int KEYS = 3;

  @TempDir private static Path temp;
  private static UnitFolder unit;

  /** What the hubs have: the branches that were abandoned, and a part of this one. */
  private final List<List<FieldRecord>> abandoned = new ArrayList<>();

  private List<FieldRecord> log = new ArrayList<>();
  private int saved;

  @BeforeAll
  static void enrol() throws IOException {
    var plan = ClusterPlan.of(ClusterPlan.loopback(1, 1), 1, 0, 0);
    Path folder = ClusterFolder.create(temp.resolve("c"), plan).unit(0);
    unit = UnitFolder.read(folder, UnitOptions.defaults());
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLatestReportThatWasNotTakenBackWins(int seed) throws IOException {
    Random random = new Random(seed);
    List<FieldRecord> truth = new ArrayList<>();
    List<String> imports = new ArrayList<>();
    for (int step = 1; step <= 40; step++) {
      int draw = random.nextInt(10);
      int key = random.nextInt(KEYS);
      List<FieldRecord> written = new ArrayList<>();
      if (draw < 2) {
        abandoned.add(log);
        log = new ArrayList<>(log.subList(0, random.nextInt(log.size() + 1)));
        saved = log.size();
      } else if (draw < 4) {
        written.add(report(key, step, random.nextBoolean() ? "" : "radio-" + step));
      } else if (draw < 7 || imports.isEmpty()) {
        imports.add("%016x".formatted(step));
        for (int row = 0, rows = 1 + random.nextInt(2); row < rows; row++) {
          String id = new RowId(imports.getLast(), false, row).text();
          written.add(report((key + row) % KEYS, step, id));
        }
      } else {
        String id = imports.remove(random.nextInt(imports.size()));
        saved += random.nextInt(log.size() - saved + 1);
        undo(id);
        truth.removeIf(record -> RowId.importOf(record).equals(id));
      }
      log.addAll(written);
      truth.addAll(written);
      Map<String, String> latest = new HashMap<>();
      truth.forEach(record -> latest.put(record.key(), record.valueText()));
      assertThat(winners()).as("step %d", step).isEqualTo(latest);
      requireRivalsToShow("R" + key, truth);
    }
    winners().keySet().forEach(this::requireOneResolutionToEndItsDoubts);
  }

  /** Each branch has the reports that were not taken back, and no others. */
  private void requireRivalsToShow(String key, List<FieldRecord> truth) {
    Set<FieldRecord> last = new HashSet<>();
    Set<FieldRecord> overtaken = new HashSet<>();
    for (List<FieldRecord> branch : Stream.concat(abandoned.stream(), Stream.of(log)).toList()) {
      List<FieldRecord> said =
          branch.stream().filter(one -> one.key().equals(key) && truth.contains(one)).toList();
      if (!said.isEmpty()) {
        last.add(said.getLast());
        overtaken.addAll(said.subList(0, said.size() - 1));
      }
    }
    if (last.size() < 2) {
      assertThat(doubts(key)).isEmpty();
    }
    last.removeAll(overtaken);
    if (last.size() > 1 && doubts(key).isEmpty()) {
      assertThat(((Result.Latest) value(key).getFirst()).contested()).isTrue();
    }
  }

  private void requireOneResolutionToEndItsDoubts(String key) {
    List<RecordId> ended =
        Stream.concat(value(key).stream(), doubts(key).stream()).flatMap(Result::ids).toList();
    log.add(FieldRecord.of("road", key, Op.SET, 99, "", ended, new byte[] {'0'}, new byte[0]));
    assertThat(doubts(key)).isEmpty();
  }

  private List<Result> value(String key) {
    return merge(new Query.Values(Keys.one("road", key), Page.FIRST), log.size());
  }

  private List<Result> doubts(String key) {
    return merge(new Query.Doubts(Keys.one("road", key), Page.FIRST), log.size());
  }

  private void undo(String id) throws IOException {
    for (String name : unit.disk().list()) {
      unit.disk().delete(name);
    }
    try (Outbox outbox = Outbox.open(unit.disk(), unit.self().id(), Long.MAX_VALUE)) {
      outbox.append(log.iterator(), null);
      outbox.sync();
      outbox.markSaved(saved);
    }
    List<Result> atHub = merge(new Query.Unit(unit.self().id(), 0, Page.FIRST.withBlobs()), saved);
    OwnHistory history =
        new OwnHistory(
            unit,
            visitor -> {
              for (Result row : atHub) {
                visitor.visit((Report) row);
              }
            });
    try (ImportBook book = new ImportBook(Files.createTempDirectory(temp, ""), true, () -> {});
        Spool out = history.newSpool()) {
      Imports imports = new Imports(book, history);
      ImportEntry entry = ImportPlan.named(imports, id);
      new RestoredReports(imports, entry, null).write(out);
      new Withdrawal(imports, entry).write(entry.undo(), out);
      out.forEach(log::add);
    }
  }

  private Map<String, String> winners() {
    Map<String, String> winners = new HashMap<>();
    for (Result row : merge(new Query.Values(Keys.all("road"), Page.FIRST), log.size())) {
      winners.put(row.series().key(), ((Result.Latest) row).winner().content().valueText());
    }
    return winners;
  }

  private List<Result> merge(Query query, int ownSize) {
    List<List<FieldRecord>> logs = new ArrayList<>(abandoned);
    logs.add(log.subList(0, ownSize));
    Map<Entry, List<FieldRecord>> tips = new HashMap<>();
    for (List<FieldRecord> one : logs) {
      if (!one.isEmpty() && logs.stream().noneMatch(other -> goesOnFrom(other, one))) {
        Peaks peaks = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(one));
        tips.put(Entry.of(unit.self().id(), peaks), one);
      }
    }
    Merge merge = new Merge(query, Frontier.of(List.copyOf(tips.keySet())), unit.roster());
    tips.forEach((entry, records) -> records.forEach(record -> merge.add(entry, record)));
    return merge.finish().results();
  }

  private static boolean goesOnFrom(List<FieldRecord> longer, List<FieldRecord> prefix) {
    return longer.size() > prefix.size() && longer.subList(0, prefix.size()).equals(prefix);
  }

  private static FieldRecord report(int key, int step, String id) {
    byte[] value = Integer.toString(step).getBytes(UTF_8);
    return FieldRecord.of("road", "R" + key, Op.SET, step, id, List.of(), value, new byte[0]);
  }
}
