package muster.cli.table;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.write.DiskRoom;
import muster.cli.write.Spool;
import muster.client.input.RecordJson;
import muster.client.outbox.KeptRecords;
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
import muster.proof.merge.Restatement;
import muster.proof.merge.Result;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an import writes, with no hub running, if the outbox has only a part of the log. */
class PartOfTheLogTest {
  private static final FieldRecord NOTE =
      RecordJson.parse("{\"kind\":\"note\",\"key\":\"n\",\"op\":\"log\",\"value\":1}", 0);
  private static final Keys R1 = Keys.one("any", "R1");

  @TempDir private Path temp;
  private UnitFolder unit;

  @BeforeEach
  void enrol() throws IOException {
    var plan = ClusterPlan.of(ClusterPlan.loopback(1, FreePorts.consecutive(1)), 1, 0, 0);
    Path folder = ClusterFolder.create(temp.resolve("c"), plan).unit(0);
    unit = UnitFolder.read(folder, UnitOptions.defaults());
  }

  @Test
  void aRetryOfATrimmedRecordIsNotTheLastWord() throws IOException {
    append(report("open", "radio-1"));
    trim();
    append(report("closed", "radio-2"), report("open", "radio-1"));
    run("set", "R1,typo").exitedWith(3);

    run("set", "R1,typo", "--undo").exitedWith(3);
    assertThat(kept().stream().filter(record -> record.op() == Op.SET).toList().getLast())
        .returns("\"closed\"", FieldRecord::valueText)
        .returns(5L, said -> Restatement.originalOf(said).position());
  }

  @Test
  void whatMayBeARetryOfASkippedRecordIsNotBroughtBack() throws IOException {
    skip(report("open", "radio-1"));
    append(report("closed", "radio-2"), report("open", "radio-1"));
    try (ImportBook book = new ImportBook(unit.path(), false, () -> {})) {
      book.markChecked(3);
    }
    run("set", "R1,typo").exitedWith(3);

    assertThat(run("set", "R1,typo", "--undo").exitedWith(2).err()).contains("--hub");
  }

  @Test
  void aRestoreIsRememberedAfterItsHoleIsTrimmed() throws IOException {
    skip(report("open", ""));
    trim();

    assertThat(run("add", "water,5").exitedWith(2).err()).contains("was restored", "--hub");
  }

  @Test
  void anUndoNoticesRowsThatAreTrimmedWhileItRuns() throws IOException {
    run("add", "water,5").exitedWith(3);
    try (ImportBook book = new ImportBook(unit.path(), false, () -> {});
        Spool spool = new Spool(unit.path())) {
      Imports imports = new Imports(book, new OwnHistory(unit, null));
      ImportEntry entry = imports.entries().getFirst();
      Withdrawal withdrawal = new Withdrawal(imports, entry);
      trim();

      assertThatThrownBy(() -> withdrawal.write(entry.undo(), spool))
          .hasMessageContaining("does not show all of import");
    }
  }

  @Test
  void rowsWhoseUndoWasCarriedHereCanBeImportedAndTakenBack() throws IOException {
    run("add", "water,5").exitedWith(3);
    run("add", "water,5", "--undo").exitedWith(3);
    FieldRecord opposite = kept().getLast();
    Files.move(temp.resolve("c"), temp.resolve("old"));
    enrol();
    append(opposite);

    run("add", "water,5").exitedWith(3);
    run("add", "water,5", "--undo").exitedWith(3);
    assertThat(kept()).extracting(FieldRecord::valueText).containsExactly("-5", "5", "-5");
    assertThat(kept()).extracting(FieldRecord::requestId).doesNotHaveDuplicates();
  }

  @Test
  void anImportThatWasKilledAfterItsAppendIsUndoneWithoutBeingRunAgain() throws IOException {
    String id = run("add", "water,5").exitedWith(3).json().path("import").asText();
    try (ImportBook book = new ImportBook(unit.path(), false, () -> {})) {
      book.put(book.entries().getFirst().at(0, 0));
    }

    assertThat(run("add", "water,5", "--undo").exitedWith(3).json().path("replaced").asText())
        .isEqualTo(id);
    assertThat(kept()).extracting(FieldRecord::valueText).containsExactly("5", "-5");
  }

  @Test
  void theBookAsksForRoomIfACopyOrANoteIsRefused() throws IOException {
    run("add", "water,5").exitedWith(3);
    Path folder = unit.path().resolve("imports");
    List<Path> obstacles = new ArrayList<>();
    DiskRoom room =
        () -> {
          Files.delete(obstacles.getLast());
          Files.delete(obstacles.removeLast().getParent());
        };
    try (ImportBook book = new ImportBook(unit.path(), false, room)) {
      ImportEntry entry = book.entries().getFirst();
      for (String file : List.of(".json.tmp", ".records.tmp")) {
        obstacles.add(Files.createDirectories(folder.resolve(entry.id() + file).resolve("x")));
      }
      Files.delete(folder.resolve(entry.id() + ".records"));

      book.keep(entry, () -> null);
      book.put(entry.at(7, 8));

      assertThat(book.hasCopy(entry)).isTrue();
      assertThat(book.entries()).containsExactly(entry.at(7, 8));
    }
  }

  @Test
  void aReplacementThatTheFirstReleaseMadeIsKnownFromTheLog() throws IOException {
    String first = "a".repeat(16);
    String second = "b".repeat(16);
    append(water(100, first + ":0"), water(120, second + ":0"), water(-100, first + ":undo:0"));

    assertThat(run("add", "water,130", "--replaces", first).exitedWith(2).err())
        .contains("--replaces " + second);
  }

  @Test
  void soIsOneOfReportsThatHadNoTimes() throws IOException {
    replaceAsTheFirstReleaseDid(0);

    assertThat(run("set", "R1,closed", "--replaces", "a".repeat(16)).exitedWith(2).err())
        .contains("--replaces " + "b".repeat(16));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifTheyHadTimesTheUserSaysWhetherItWasAnUndo(boolean wasUndo) throws IOException {
    replaceAsTheFirstReleaseDid(1);
    String advice = run("set", "R1,closed", "--replaces", "a".repeat(16)).exitedWith(2).err();
    String undo = advice.replaceAll("(?s).*--replaces ([0-9a-f]+).*", "$1");
    String second = "b".repeat(16);

    assertThat(run("set", "R1,closed", "--replaces", undo).exitedWith(2).err())
        .contains("--replaces " + second, "--separate");
    Ran corrected =
        wasUndo
            ? run("set", "R1,closed", "--replaces", undo, "--separate")
            : run("set", "R1,closed", "--replaces", second);
    assertThat(corrected.exitedWith(3).json().path("replaced").asText())
        .isEqualTo(wasUndo ? undo : second);
  }

  @Test
  void anUndoTakesBackRowsThatAnotherBranchRepeats() throws IOException {
    assertThat(valuesAfterUndoOnOneOfTwoBranches(2)).isEmpty();
  }

  @Test
  @ExpectedToFail("journal/bugs/undo-misses-branch-that-no-hub-has-shown.md")
  void andRowsThatItHadFirst() throws IOException {
    assertThat(valuesAfterUndoOnOneOfTwoBranches(0)).isEmpty();
  }

  @Test
  void butThoseAreInDoubt() throws IOException {
    assertThat(afterUndoOnOneOfTwoBranches(0, new Query.Doubts(R1, Page.FIRST))).hasSize(1);
  }

  /** So the logs cannot say whether the import or the undo was the user's last word. */
  @Test
  void anImportWritesTheSameRecordsBeforeAndAfterAnotherBranchsUndo() throws IOException {
    List<List<FieldRecord>> logs = new ArrayList<>();
    Path file = Files.writeString(temp.resolve("once.csv"), "k,v\nR1,closed");
    for (String undo : List.of("", "--undo", "")) {
      run("set", file).exitedWith(3);
      if (!undo.isEmpty()) {
        run("set", file, undo).exitedWith(3);
      }
      logs.add(kept());
      Path aside = Files.createTempDirectory(temp, "branch");
      Files.move(unit.path().resolve("data"), aside.resolve("data"));
      Files.move(unit.path().resolve("imports"), aside.resolve("imports"));
      unit = UnitFolder.read(unit.path(), UnitOptions.defaults());
    }
    assertThat(logs.getLast()).hasSize(1).isEqualTo(logs.getFirst());
  }

  private List<Result> valuesAfterUndoOnOneOfTwoBranches(int position) throws IOException {
    return afterUndoOnOneOfTwoBranches(position, new Query.Values(R1, Page.FIRST));
  }

  /** Both import one sheet: the other branch at that position, and then this one at 1. */
  private List<Result> afterUndoOnOneOfTwoBranches(int position, Query query) throws IOException {
    append(Collections.nCopies(position, NOTE).toArray(FieldRecord[]::new));
    run("set", "R1,closed").exitedWith(3);
    List<FieldRecord> other = kept();
    Files.move(unit.path().resolve("data"), temp.resolve("data"));
    Files.move(unit.path().resolve("imports"), temp.resolve("imports"));
    unit = UnitFolder.read(unit.path(), UnitOptions.defaults());
    append(NOTE);
    run("set", "R1,closed").exitedWith(3);
    run("set", "R1,closed", "--undo").exitedWith(3);

    Map<Entry, List<FieldRecord>> branches = new HashMap<>();
    for (List<FieldRecord> log : List.of(other, kept())) {
      branches.put(
          Entry.of(unit.self().id(), Peaks.EMPTY.appendAll(FieldRecord.leafHashes(log))), log);
    }
    Merge merge = new Merge(query, Frontier.of(List.copyOf(branches.keySet())), unit.roster());
    branches.forEach((entry, log) -> log.forEach(record -> merge.add(entry, record)));
    return merge.finish().results();
  }

  private void replaceAsTheFirstReleaseDid(long commandMillis) throws IOException {
    String first = "import:" + "a".repeat(16);
    FieldRecord row = report("open", first + ":0");
    RecordId id = new RecordId(unit.self().id(), 0, Peaks.EMPTY.append(row.leafHash()).root());
    append(
        row,
        report("flooded", "import:" + "b".repeat(16) + ":0"),
        FieldRecord.of(
            "import",
            "a".repeat(16),
            Op.LOG,
            commandMillis,
            first + ":undo:0",
            List.of(id),
            "\"replaced\"".getBytes(StandardCharsets.UTF_8),
            new byte[0]));
  }

  private static FieldRecord report(String value, String id) {
    return RecordJson.parse(
            "{'kind':'any','key':'R1','op':'set','value':'%s','id':%s}"
                .formatted(value, id.isEmpty() ? "null" : "'" + id + "'")
                .replace('\'', '"'),
            0)
        .withVersion(1);
  }

  private static FieldRecord water(int amount, String row) {
    return RecordJson.parse(
            "{'kind':'any','key':'water','op':'add','value':%d,'id':'import:%s'}"
                .formatted(amount, row)
                .replace('\'', '"'),
            0)
        .withVersion(1);
  }

  private void append(FieldRecord... records) throws IOException {
    try (Outbox outbox = Outbox.open(unit.disk(), unit.self().id(), Long.MAX_VALUE)) {
      outbox.append(Stream.of(records).iterator(), null);
    }
  }

  /** As a unit does that was restored from before its first record. */
  private void skip(FieldRecord record) throws IOException {
    Outbox.startAt(unit.disk(), unit.self().id(), Peaks.EMPTY.append(record.leafHash()));
  }

  /** Writes on until the outbox has dropped every record that it has now. */
  private void trim() throws IOException {
    FieldRecord photo =
        FieldRecord.of("photo", "p", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[900_000]);
    try (Outbox outbox = Outbox.open(unit.disk(), unit.self().id(), 0)) {
      outbox.append(Collections.nCopies(4, photo).iterator(), null);
      outbox.sync();
      outbox.markSaved(outbox.queued().size());
    }
    assertThat(kept()).containsOnly(photo);
  }

  private List<FieldRecord> kept() throws IOException {
    List<FieldRecord> records = new ArrayList<>();
    KeptRecords.visit(unit.disk(), 0, Long.MAX_VALUE, (record, _) -> records.add(record));
    return records;
  }

  private Ran run(String op, String row, String... options) throws IOException {
    return run(op, Files.writeString(temp.resolve("sheet.csv"), "k,v\n" + row), options);
  }

  private Ran run(String op, Path file, String... options) {
    List<Object> words = new ArrayList<>(List.of("import", unit.path(), file, "--op", op));
    words.addAll(List.of("--kind any --key k --value v --wait 0s --json".split(" ")));
    words.addAll(List.of(options));
    return muster(words.toArray());
  }
}
