package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.read.Hubs;
import muster.cli.write.Delivery;
import muster.cli.write.NearMisses;
import muster.cli.write.ReadProgress;
import muster.cli.write.Sent;
import muster.cli.write.Spool;
import muster.cli.write.Submitter;
import muster.client.input.InputTooLargeException;
import muster.client.outbox.Outbox.Span;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster import}. */
@Command(
    name = "import",
    sortOptions = false,
    description = {
      "Append a record for each row of a CSV file, or each feature of a GeoJSON file.",
      "If any row is bad, nothing is written. Importing a file again changes nothing."
    })
public final class ImportCommand implements Callable<Integer> {
  private static final int PREVIEW_ROWS = 3;
  private static final int PREVIEW_CHARS = 300;

  @Parameters(index = "0", paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "GeoJSON if it ends in .geojson or .json, and otherwise CSV.")
  private Path file;

  @Mixin private RowMapping mapping;

  @Option(
      names = "--encoding",
      description = "The file's encoding, such as windows-1252 (default: UTF-8).")
  private @Nullable Charset encoding;

  @Option(
      names = "--multiline",
      description =
          "Each quoted cell of several lines is one cell, even if its lines look like rows.")
  private boolean multiline;

  @Option(
      names = "--replaces",
      paramLabel = "IMPORT",
      description = "Take back the earlier import that has this id, in the same step.")
  private @Nullable String replaces;

  @Option(
      names = "--separate",
      description = "These rows are new, although they look like a version of an earlier import.")
  private boolean separate;

  @Option(
      names = "--undo",
      description = "Take back this unit's import of these rows, or the one that --replaces names.")
  private boolean undo;

  @Option(
      names = "--hub",
      paramLabel = "HUB",
      description = "Where to read what this unit's outbox no longer has. " + Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Option(names = "--dry-run", description = "Check the file and show the result. Write nothing.")
  private boolean dryRun;

  @Mixin private Delivery delivery;
  @Mixin private Output output;

  private record Report(
      @JsonProperty("import") String id,
      long rows,
      long skipped,
      @Nullable BigInteger total,
      @Nullable String replaced,
      boolean changed,
      String state,
      int copies) {}

  @Override
  public Integer call() throws IOException {
    mapping.prepare();
    if (undo && separate) {
      throw CommandFailure.badInput("--undo does not go with --separate.", "");
    }
    try (Submitter submitter = delivery.submitter(folder, output);
        Spool unnamed = submitter.newSpool()) {
      Sheet sheet = undo ? null : Sheet.of(check(unnamed), file);
      NearMisses.after(submitter.folder()).warn(unnamed, output);
      ImportPlan plan;
      long from;
      long to;
      try (ImportBook book = new ImportBook(folder, dryRun, submitter::makeRoom)) {
        if (!dryRun) {
          // A restored unit goes on to the end of its saved log here, and so learns what it lacks.
          submitter.end();
        }
        Imports imports = new Imports(book, OwnHistory.of(submitter.folder(), hub));
        plan = sheet == null ? ImportPlan.undoing(toUndo(imports, unnamed)) : plan(imports, sheet);
        if (dryRun) {
          report(plan, sheet, null);
          return Exit.DONE;
        }
        Span span =
            plan.changesNothing() ? null : new ImportWriter(imports, submitter).queue(plan, sheet);
        to = span == null ? Math.min(plan.entry().to(), imports.history().size()) : span.to();
        from = span == null ? Math.min(plan.entry().from(), to) : span.from();
      }
      Sent sent = delivery.await(submitter, from, to);
      report(plan, sheet, sent);
      return sent.warnUnlessSaved(output);
    } catch (MalformedException e) {
      throw refusal(List.of(e.getMessage() == null ? "it is malformed" : e.getMessage()));
    }
  }

  private ImportPlan plan(Imports imports, Sheet sheet) throws IOException {
    ImportPlan plan = new ImportPlanner(imports, sheet, separate).plan(replaces);
    ImportEntry entry = plan.entry();
    // Rows that lie in a hole were checked when they first came.
    boolean outOfSight = entry.to() > 0 && entry.to() <= imports.reach().from();
    if (separate || !plan.appendsRows() || outOfSight) {
      return plan;
    }
    if (plan.withdrawn() != null) {
      imports.requireNoneInPlaceOf(plan.withdrawn());
    }
    if (entry.op() == Op.SET) {
      LaterReports later = new LaterReports(sheet);
      later.requireNoneIn(plan.rivals(imports), imports.book());
      later.requireNoneIn(imports.history());
    } else {
      Repeats repeats = new Repeats(sheet.rows(), entry, imports);
      for (ImportEntry earlier : plan.rivals(imports)) {
        repeats.requireApartFrom(earlier);
      }
    }
    return plan;
  }

  private ImportEntry toUndo(Imports imports, Spool spool) throws IOException {
    List<ImportEntry> entries = imports.entries();
    if (replaces != null) {
      return ImportPlan.named(imports, replaces);
    }
    String path = file.toRealPath().toString();
    ImportEntry found;
    try {
      found = new ImportPlanner(imports, Sheet.of(check(spool), file), false).standing();
    } catch (CommandFailure | MalformedException refused) {
      found = takenByEarlierRelease(imports, path);
      if (found == null) {
        throw refused;
      }
    }
    if (found == null) {
      throw CommandFailure.badInput(
          "No import of these rows stands at this unit, so there is nothing to undo.",
          "Give the file and the options that it was imported with, or its id with --replaces."
              + (imports.reach().from() > 0
                  ? " If the unit has no note of it, give --hub.\n"
                  : "\n")
              + ImportPlan.listing(entries));
    }
    return found;
  }

  /** The one standing import of this unchanged file, made under rules that let it through. */
  private @Nullable ImportEntry takenByEarlierRelease(Imports imports, String path)
      throws IOException {
    List<ImportEntry> found = new ArrayList<>();
    for (ImportEntry entry : imports.entries()) {
      if (entry.version() < ImportEntry.VERSION
          && entry.rows() > 0
          && entry.kind().equals(mapping.kind())
          && entry.op() == mapping.op()
          && entry.file().equals(path)
          && imports.book().isAsImported(entry, file)) {
        found.add(entry);
      }
    }
    return found.size() == 1 && found.getFirst().replacedBy() == null ? found.getFirst() : null;
  }

  private CheckedRows check(Spool spool) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw CommandFailure.badInput(file + " is not a file.", "Check the path.");
    }
    InputTooLargeException.check(Files.size(file), 0);
    boolean geoJson = file.toString().toLowerCase(Locale.ROOT).matches("(?s).*\\.(geo)?json");
    RowMapping.requireUse("--multiline", multiline, "a CSV file", !geoJson);
    Charset charset = Objects.requireNonNullElse(encoding, UTF_8);
    try (Table table =
        geoJson
            ? new GeoJsonTable(file, charset)
            : new CsvTable(file, charset, mapping.columns(), multiline)) {
      CheckedRows rows = new CheckedRows(table, mapping, spool, new ReadProgress(output));
      if (!rows.problems().isEmpty()) {
        throw refusal(rows.problems());
      }
      MalformedException.require(rows.count() > 0, "it has no rows to import");
      if (!rows.skippedTotals().isEmpty()) {
        output.progress(
            "Left out as totals, by %s: %s".formatted(table.rowNoun(), rows.skippedTotals()));
      }
      if (!table.joinedLines().isEmpty()) {
        output.progress("Read as one cell of several lines, by line: " + table.joinedLines());
      }
      return rows;
    } catch (CharacterCodingException e) {
      throw CommandFailure.badInput(
          file + " is not " + charset + " text.",
          "Save a workbook as CSV, and text in UTF-8. Or give --encoding, such as windows-1252 or UTF-16.");
    }
  }

  private void preview(CheckedRows rows) throws IOException {
    Spool.Source records = rows.records();
    FieldRecord record;
    for (int i = 0; i < PREVIEW_ROWS && !output.json() && (record = records.next()) != null; i++) {
      String value = record.valueText();
      output.line(
          "%s %s %s%s: %s"
              .formatted(
                  record.op().text(),
                  record.kind(),
                  record.key(),
                  mapping.hasTimes() ? " at " + Instant.ofEpochMilli(record.timeMillis()) : "",
                  value.length() > PREVIEW_CHARS
                      ? value.substring(0, PREVIEW_CHARS) + "..."
                      : value));
    }
  }

  private void report(ImportPlan plan, @Nullable Sheet sheet, @Nullable Sent sent)
      throws IOException {
    ImportEntry entry = plan.entry();
    ImportEntry old = plan.withdrawn();
    CheckedRows rows = sheet == null ? null : sheet.rows();
    if (rows != null && sent == null) {
      preview(rows);
    }
    long count = rows != null ? rows.count() : Objects.requireNonNull(old).rows();
    long skipped = rows == null ? 0 : rows.skipped();
    BigInteger total = rows == null ? null : rows.total();
    String text =
        "Import %s: %,d rows".formatted(entry.id(), count)
            + (total == null ? "" : ", adding up to %,d".formatted(total))
            + (skipped == 0 ? "" : ", and %,d left out".formatted(skipped))
            + (old == null
                ? ""
                : (undo ? ", taken back from import " : ", in place of import ") + old.id())
            + (plan.changesNothing() ? "\nAlready imported, so nothing changes." : "")
            + (entry.replacedBy() == null ? "" : " Import " + entry.replacedBy() + " replaced it.")
            + "\n"
            + (sent == null ? "Dry run: nothing was written." : sent.summary());
    output.result(
        new Report(
            entry.id(),
            count,
            skipped,
            total,
            old == null ? null : old.id(),
            !plan.changesNothing(),
            sent == null ? "dry-run" : sent.state(),
            sent == null ? 0 : sent.status().copies()),
        text);
  }

  private CommandFailure refusal(List<String> problems) {
    return CommandFailure.badInput(
        problems.stream()
            .map(problem -> file + ": " + Output.plain(problem) + ".")
            .collect(Collectors.joining("\n")),
        "Nothing was written.");
  }
}
