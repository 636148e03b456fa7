package muster.cli.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox.Span;
import muster.client.sheet.HubRecords;
import muster.client.sheet.ImportRefusedException;
import muster.client.sheet.Imported;
import muster.client.sheet.Importer;
import muster.client.sheet.ImportingUnit;
import muster.client.sheet.SavedRecords;
import muster.client.sheet.TableFile;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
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
  private static final int PREVIEW_CHARS = 300;

  @Parameters(index = "0", paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description = "GeoJSON if it ends in .geojson or .json, a workbook if in .xlsx, or CSV.")
  private @Nullable Path file;

  @Mixin private ImportFlags flags;

  @Option(
      names = "--hub",
      paramLabel = "HUB",
      description =
          "Where to read the imports that this unit does not know of. " + Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (Submitter submitter = sending.submitter(folder, output)) {
      Imported imported =
          hub == null
              ? run(submitter, null)
              : Hubs.use(
                  hub,
                  client -> run(submitter, new HubRecords(client, submitter.folder().roster())));
      if (!imported.totalsAt().isEmpty()) {
        output.progress("Left out as totals, by line: " + imported.totalsAt());
      }
      if (flags.undo() && imported.replaced() == null) {
        output.progress(
            "warning: this unit knows of no version of that sheet that counts. Check its name, or give --hub.");
      }
      Sent sent = flags.dryRun() ? null : sending.await(submitter, imported.from(), imported.to());
      if (sent == null && !output.json()) {
        imported.preview().forEach(this::preview);
      }
      output.result(ImportReport.of(imported, sent), summary(imported, sent));
      return sent == null ? Exit.DONE : sent.warnUnlessSaved(output);
    } catch (ImportRefusedException e) {
      // A list of changes is one error.
      String[] reason =
          e.acceptCode() == null ? new String[] {e.reason()} : e.reason().split("\n", 2);
      throw CommandFailure.badInput(
          plainLines(reason[0]),
          plainLines(reason.length == 1 ? e.wayOut() : reason[1] + "\n" + e.wayOut()));
    }
  }

  private Imported run(Submitter submitter, @Nullable SavedRecords saved) throws IOException {
    NearMisses misses = NearMisses.after(submitter.folder());
    Importer.Listener listener =
        new Importer.Listener() {
          private int warnings;

          @Override
          public void counted(long rows) {
            AppendCommand.tellChecked(rows, output);
          }

          @Override
          public void assumedZone(ZoneId zone) {
            output.progress(
                "warning: times that name no zone are read as %s, this computer's. Give --zone."
                    .formatted(zone));
          }

          @Override
          public void key(String kind, String key) {
            String warning = warnings < NearMisses.MAX_WARNINGS ? misses.check(kind, key) : null;
            if (warning != null) {
              warnings++;
              output.progress("warning: " + warning);
            }
          }
        };
    Importer importer =
        new Importer(
            unitOf(submitter), saved, InstantSource.system(), new SecureRandom(), listener);
    // The file of an undo may be gone.
    TableFile table =
        file == null || (flags.namesWhatToUndo() && !Files.exists(file))
            ? null
            : TableFile.of(file);
    return runMakingRoom(flags, importer, submitter, table);
  }

  /** A full disk refuses an import whole, so it is safe to run again. */
  static Imported runMakingRoom(
      ImportFlags flags, Importer importer, Submitter submitter, @Nullable TableFile table)
      throws IOException {
    try {
      return flags.runOn(importer, submitter.folder(), table, ZoneId.systemDefault());
    } catch (DiskRefusedException _) {
      submitter.makeRoom();
      return flags.runOn(importer, submitter.folder(), table, ZoneId.systemDefault());
    }
  }

  static ImportingUnit unitOf(Submitter submitter) {
    return new ImportingUnit() {
      @Override
      public UnitFolder folder() throws IOException {
        return submitter.folder().readAgain();
      }

      @Override
      public Entry end() throws IOException {
        return submitter.end();
      }

      @Override
      public Lineage place(Entry entry) throws IOException {
        return submitter.place(entry);
      }

      @Override
      public Span append(Iterator<FieldRecord> records) throws IOException {
        return submitter.append(records);
      }
    };
  }

  private void preview(FieldRecord record) {
    String value = record.valueText();
    output.line(
        "%s %s %s%s: %s"
            .formatted(
                record.op().text(),
                record.kind(),
                record.key(),
                flags.hasTimes() ? " at " + Instant.ofEpochMilli(record.timeMillis()) : "",
                value.length() > PREVIEW_CHARS
                    ? value.substring(0, PREVIEW_CHARS) + "..."
                    : value));
  }

  private String summary(Imported imported, @Nullable Sent sent) {
    return "Import %s: %s".formatted(imported.id(), Words.count(imported.rows(), "row"))
        + (imported.total() == null ? "" : ", adding up to %,d".formatted(imported.total()))
        + (imported.skipped() == 0 ? "" : ", and %,d left out".formatted(imported.skipped()))
        + (imported.replaced() == null
            ? ""
            : (flags.undo() ? ", taken back from import " : ", in place of import ")
                + imported.replaced())
        + (imported.changed() ? "" : "\nAlready imported, so nothing changes.")
        + (imported.replacedBy() == null
            ? ""
            : " Import " + imported.replacedBy() + " replaced it.")
        + "\n"
        + (sent == null ? "Dry run: nothing was written." : sent.summary());
  }

  /** A message may quote a file's cells. */
  private static String plainLines(String text) {
    return Stream.of(text.split("\n", -1)).map(Words::plain).collect(Collectors.joining("\n"));
  }
}
