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
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.table.ImportBook.Entry;
import muster.cli.write.Delivery;
import muster.cli.write.NearMisses;
import muster.cli.write.ReadProgress;
import muster.cli.write.Sent;
import muster.cli.write.Spool;
import muster.cli.write.Submitter;
import muster.client.input.InputTooLargeException;
import muster.client.unit.UnitFolder;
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
      names = "--replaces",
      paramLabel = "IMPORT",
      description = "Take back the earlier import that has this id, in the same step.")
  private @Nullable String replaces;

  @Option(
      names = "--separate",
      description = "These rows are new, although they look like a version of an earlier import.")
  private boolean separate;

  @Option(names = "--undo", description = "Take back this unit's import of these rows.")
  private boolean undo;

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
    if (undo && (replaces != null || separate)) {
      throw CommandFailure.badInput("--undo goes with neither --replaces nor --separate.", "");
    }
    try (Submitter submitter = delivery.submitter(folder, output);
        Spool unnamed = new Spool(folder)) {
      CheckedRows rows = check(unnamed);
      NearMisses.after(submitter.folder()).warn(unnamed, output);
      ImportPlan plan;
      Entry queued;
      try (ImportBook book = new ImportBook(folder)) {
        plan =
            undo
                ? ImportPlan.undoing(book, rows)
                : ImportPlan.of(book, rows, file.toRealPath().toString(), replaces);
        if (!undo && !separate && !plan.entry().queued()) {
          guard(plan, rows, book, submitter.folder());
        }
        if (dryRun) {
          preview(rows);
          report(plan, rows, null);
          return Exit.DONE;
        }
        queued =
            plan.changesNothing()
                ? plan.entry()
                : new ImportWriter(book, submitter).queue(plan, undo ? () -> null : rows.records());
      }
      Sent sent = delivery.await(submitter, queued.from(), queued.to());
      report(plan, rows, sent);
      return sent.warnUnlessSaved(output);
    } catch (MalformedException e) {
      throw refusal(List.of(e.getMessage() == null ? "it is malformed" : e.getMessage()));
    }
  }

  private CheckedRows check(Spool spool) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw CommandFailure.badInput(file + " is not a file.", "Check the path.");
    }
    InputTooLargeException.check(Files.size(file), 0);
    boolean geoJson = file.toString().toLowerCase(Locale.ROOT).matches("(?s).*\\.(geo)?json");
    Charset charset = Objects.requireNonNullElse(encoding, UTF_8);
    try (Table table =
        geoJson
            ? new GeoJsonTable(file, charset)
            : new CsvTable(file, charset, mapping.columns())) {
      CheckedRows rows = new CheckedRows(table, mapping, spool, new ReadProgress(output));
      if (!rows.problems().isEmpty()) {
        throw refusal(rows.problems());
      }
      MalformedException.require(rows.count() > 0, "it has no rows to import");
      if (!rows.skippedTotals().isEmpty()) {
        output.progress(
            "Left out as totals, by %s: %s".formatted(table.rowNoun(), rows.skippedTotals()));
      }
      return rows;
    } catch (CharacterCodingException e) {
      throw CommandFailure.badInput(
          file + " is not " + charset + " text.",
          "Save it in UTF-8, or give --encoding, such as windows-1252 or UTF-16.");
    }
  }

  private void guard(ImportPlan plan, CheckedRows rows, ImportBook book, UnitFolder unit)
      throws IOException {
    if (rows.op() == Op.SET) {
      LaterReports later = new LaterReports(rows, plan.entry(), file);
      later.requireNoneIn(plan.rivals(book), book);
      later.requireNoneIn(unit, book);
      return;
    }
    Repeats repeats = new Repeats(rows, plan.entry(), book);
    for (Entry earlier : plan.rivals(book)) {
      repeats.requireApartFrom(earlier);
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

  private void report(ImportPlan plan, CheckedRows rows, @Nullable Sent sent) {
    Entry entry = plan.entry();
    String replaced = plan.withdrawn() == null ? null : plan.withdrawn().id();
    String text =
        "Import %s: %,d rows".formatted(entry.id(), rows.count())
            + (rows.total() == null ? "" : ", adding up to %,d".formatted(rows.total()))
            + (rows.skipped() == 0 ? "" : ", and %,d left out".formatted(rows.skipped()))
            + (replaced == null
                ? ""
                : (undo ? ", taken back from import " : ", in place of import ") + replaced)
            + (plan.changesNothing() ? "\nAlready imported, so nothing changes." : "")
            + (entry.replacedBy() == null ? "" : " Import " + entry.replacedBy() + " replaced it.")
            + "\n"
            + (sent == null ? "Dry run: nothing was written." : sent.summary());
    output.result(
        new Report(
            entry.id(),
            rows.count(),
            rows.skipped(),
            rows.total(),
            replaced,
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
