package muster.cli.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.cli.shell.CommandFailure;
import muster.cli.source.ProofFiles;
import muster.client.count.CountBasis;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.ImportRequest.Treatment;
import muster.client.sheet.Imported;
import muster.client.sheet.Importer;
import muster.client.sheet.TableFile;
import muster.client.unit.UnitFolder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of an import, which the command and the unit's HTTP API share. */
public final class ImportFlags {
  @Option(names = "--kind", required = true, paramLabel = "K", description = "The records' kind.")
  private String kind;

  @Option(names = "--op", paramLabel = "OP", description = "set, add, log or count.")
  private @Nullable Op op;

  @Option(
      names = "--key",
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns that make the key, joined by /. A name or an HXL hashtag. Put a name that has a comma in \"quotes\".")
  private List<String> key = new ArrayList<>();

  @Option(
      names = "--value",
      paramLabel = "COLUMN",
      description = "The value's column (default: the whole row).")
  private @Nullable String value;

  @Option(
      names = "--time",
      paramLabel = "COLUMN",
      description = "The time's column (default: when the file was saved).")
  private @Nullable String time;

  @Option(
      names = "--sheet",
      paramLabel = "NAME",
      description =
          "The file is a version of this sheet. One version counts, whichever units import it.")
  private @Nullable String sheet;

  @Option(
      names = "--name-by",
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns that name a row, such as a waybill number. A name counts once for a key, at any unit.")
  private List<String> nameBy = new ArrayList<>();

  @Option(
      names = "--seen",
      paramLabel = "PROOF",
      description = "Under count, a proof from before the counting began.")
  private @Nullable Path seen;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "How times are written, such as d/M/yy or 'M/d/yyyy H:mm' (default: ISO 8601).")
  private @Nullable String dateFormat;

  @Option(
      names = "--zone",
      description =
          "The zone of times that name none, such as Asia/Kathmandu  or UTC (default: this computer's, which may need --accept).")
  private @Nullable ZoneId zone;

  @Option(
      names = "--thousands",
      paramLabel = "MARK",
      description = "The mark between thousands in numbers, such as a comma.")
  private @Nullable Character thousands;

  @Option(
      names = "--skip-blank",
      description = "Leave out rows whose --value is blank or, under add, a dash.")
  private boolean skipBlank;

  @Option(
      names = "--skip-blank-keys",
      description = "Leave out rows with a blank cell in their --key.")
  private boolean skipBlankKeys;

  @Option(
      names = "--totals",
      paramLabel = "skip|keep",
      description = "Under add, what to do with rows that look like totals (default: refuse them).")
  private @Nullable Treatment totals;

  @Option(
      names = "--totals-at",
      split = ",",
      paramLabel = "LINE",
      description = "Under add, leave out just these lines or features, and keep all others.")
  private Set<Long> totalsAt = new HashSet<>();

  @Option(
      names = "--total",
      paramLabel = "N",
      description = "Under add, refuse the file unless its rows add up to this.")
  private @Nullable BigInteger total;

  @Option(
      names = "--older",
      paramLabel = "skip|keep",
      description =
          "Under set or count, leave out the rows that a later report has overtaken, or say that every row is true now (default: list them).")
  private @Nullable Treatment older;

  @Option(
      names = "--encoding",
      description = "The file's encoding, such as windows-1252 (default: UTF-8).")
  private Charset encoding = UTF_8;

  @Option(
      names = "--header",
      paramLabel = "LINE",
      description = "The header's line. What is above it is left out.")
  private long header;

  @Option(
      names = "--multiline",
      description =
          "Each quoted cell of several lines is one cell, even if its lines look like rows.")
  private boolean multiline;

  @Option(names = "--tab", paramLabel = "NAME", description = "Which tab of an .xlsx file to read.")
  private @Nullable String tab;

  @Option(
      names = "--accept",
      paramLabel = "CODE",
      description = "Make exactly the changes that were listed with this code.")
  private @Nullable String accept;

  @Option(
      names = "--new-version",
      description = "Write a version, although the sheet has or has had these rows.")
  private boolean newVersion;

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
      description =
          "Take back the --sheet, the import that --replaces names, or this unit's import of the file.")
  private boolean undo;

  @Option(names = "--dry-run", description = "Check the file and show the result. Write nothing.")
  private boolean dryRun;

  /** Imports the file or takes it back, as the options say. */
  public Imported runOn(
      Importer importer, UnitFolder unit, @Nullable TableFile file, ZoneId localZone)
      throws IOException {
    ImportRequest request =
        new ImportRequest(kind)
            .op(op)
            .key(unquoted(key))
            .value(value)
            .time(time)
            .sheet(sheet)
            .nameBy(unquoted(nameBy))
            .dateFormat(dateFormat)
            .zone(zone)
            .localZone(localZone)
            .thousands(thousands)
            .skipBlank(skipBlank)
            .skipBlankKeys(skipBlankKeys)
            .totals(totals)
            .totalsAt(totalsAt)
            .total(total)
            .older(older)
            .seen(basisFor(unit))
            .encoding(encoding)
            .header(header)
            .multiline(multiline)
            .tab(tab)
            .newVersion(newVersion)
            .replaces(replaces)
            .separate(separate)
            .accept(accept)
            .dryRun(dryRun);
    if (undo) {
      return importer.undo(request, file);
    }
    if (file == null) {
      throw CommandFailure.badInput(
          "There is no file to import.", "Only --undo can do without one.");
    }
    return importer.run(request, file);
  }

  private @Nullable CountBasis basisFor(UnitFolder unit) throws IOException {
    try {
      return seen == null ? null : CountBasis.of(ProofFiles.read(seen), unit);
    } catch (NoSuchFileException _) {
      throw CommandFailure.badInput(
          "Nothing was written: " + seen + " does not exist.",
          "--seen takes a file that `muster query -o` wrote.");
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "Nothing was written: " + e.getMessage() + ".",
          "--seen takes a file that `muster query -o` wrote.");
    }
  }

  boolean undo() {
    return undo;
  }

  boolean namesWhatToUndo() {
    return undo && (sheet != null || replaces != null);
  }

  public boolean dryRun() {
    return dryRun;
  }

  boolean hasTimes() {
    return time != null;
  }

  /** The parser splits at no comma between quotes, but leaves the quotes. */
  private static String[] unquoted(List<String> columns) {
    return columns.stream()
        .map(name -> name.replaceAll("^\"(.*,.*)\"$", "$1"))
        .toArray(String[]::new);
  }
}
